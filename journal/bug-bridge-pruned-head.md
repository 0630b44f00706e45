# The bridge published on the pruned copy of a replaced block

- **Found by:** an independent test of the clients.
- **Symptom:** After a prune through the head and a one-block reorganisation, other bridges rejected every new block.
  The publisher logged nothing.
- **Cause:** It took a pruned tip for a copy of any native block at that height.
- **Fix:** A pruned block is a parent only if a child's header confirms it, the running bridge reported it as the copy
  of that native block, or the node knows no other block at its height. Otherwise the bridge reports the state and
  names `prune --undo`.
- **Cost:** A restart above a pruned head with a stale competitor needs that undo too, or another bridge's next block.
- **Limit:** A node that was resynchronised after the reorganisation no longer knows the replaced block, so a
  restarted bridge still trusts the pruned head. The API does not give a pruned block's `extra`.
- **Test:** `test_replaced_pruned_head_is_no_parent`; for the limit, the expected failure
  `test_pruned_head_that_the_node_never_had_is_no_parent`.
