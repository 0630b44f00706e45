# A pruned node got no new block from a new relay

- **Found by:** an independent test of the bridge on real `litecoind` processes.
- **Symptom:** The bridge repeated `Block not available (pruned data)` for the relay's first block.
- **Cause:** The check of a duplicate needed the node's copy.
- **Fix:** The check uses the header's commitments if the node has no data.
- **Cost:** The body of such a copy's extension block is not checked; see `bug-bridge-extension-block.md`.
- **Test:** `test_node_that_has_pruned_old_blocks_checks_their_copies_and_gets_new_ones` in
  `tests/system/test_bitcoin_bridge_verdicts.py`, where a proxy gives the pruned node's answer.
