# A publisher built on a block whose only relay copy was lost

- **Found by:** an independent test of the clients.
- **Symptom:** No later block reached the peers' nodes, although the publisher's node had the lost block.
- **Cause:** The relay lists a damaged block as delivered, so the bridge took it for a copy.
- **Fix:** The bridge publishes the node's data under the damaged block's header and signature.
- **Cost:** See `bug-bridge-repairs-only-lowest-block.md`, which replaced the first way to find that block.
- **Test:** `test_block_whose_only_relay_copy_is_lost_is_restored_from_the_node` in
  `tests/system/test_bitcoin_bridge_publishing.py`.
