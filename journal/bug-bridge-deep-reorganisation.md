# A reorganisation beyond the finality depth stopped the bridge with a misleading error

**Closed by [the bridge that finalizes no block](compact-bridge.md).** The rest of this page describes the bridge of 0.5.0.

- **Found by:** an independent test of the bridge on real `litecoind` processes.
- **Symptom:** The bridge repeated a refused request, while it kept running and the relay stayed ready. After
  a long split of the relays, no message named the remedy either.
- **Cause:** The bridge never compared the finalized block with the node's chain.
- **Fix:** It waits with one message while the node may still return, and exits with the remedy once the
  node's chain is the longer one. It also reports when its relay has finalized other copies than its peers.
- **Open:** Both states need an operator. The relay promises that its finalized block never moves back, that the
  head descends from it, and that new blocks up to its height are refused. The replacing branch, or the other
  side's chain, needs such a block, so no request can make it the head. These designs were considered, not built:
  - Publishing the new branch above the finalized block: every bridge rejects a wrong native parent.
  - Equal IDs on both sides of a split: a copy's ID contains its producer's key.
  - Reporting no finality: that is the default already, with `blockrelay prune`, which can be undone.
- **Cost:** The operator must restart the bridge after that exit.
- **Test:** `test_reorganisation_below_the_finalized_block_waits_and_then_ends_the_bridge` and
  `test_relays_that_finalized_different_copies_cause_a_message_whose_remedy_works` in
  `tests/system/test_bitcoin_bridge_publishing.py`.
  `test_bridge_follows_a_reorganisation_below_the_finalized_block` and
  `test_block_crosses_relays_that_finalized_different_copies` are expected to fail.

**Found later,** by the report's script with `--prune-depth`. A publisher that had not pruned the fork yet needed no undo, so it pruned the new branch at once, before its peer had undone its own
prune. That peer never got the branch. Any reorganisation deeper than `--prune-depth` now suspends pruning: `test_publisher_keeps_a_branch_that_forks_below_only_its_peers_prune_height`.
