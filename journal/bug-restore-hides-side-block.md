# A peer never fetches a side block that a restore brings back

- **Found by:** An independent test of the operator's procedures.
- **Symptom:** A peer read a node's held log while a side block was rejected or pruned. After that
  node was restored from an older backup, the peer never fetched the block.
- **Cause:** A decision does not change the log's digest, so the restored node accepts the peer's
  cursor.
- **Fix:** Open, and not attempted. A rejection, or a prune of a side block, could append a skipped
  log entry, which the restored log would lack.
- **Cost:** None yet.
- **Test:** `test_peer_fetches_a_side_block_that_a_restore_brings_back`, expected to fail
