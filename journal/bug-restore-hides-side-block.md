# A peer never fetched a side block that a restore brought back

- **Found by:** An independent test of the operator's procedures.
- **Symptom:** A peer read a node's held log while a side block was rejected or pruned. After that
  node was restored from an older backup, the peer never fetched the block.
- **Cause:** A decision did not change the log's digest, so the restored node accepted the peer's
  cursor.
- **Fix:** A rejection, or a prune of a side block, appends a skipped log entry, which the restored log
  lacks. That alone would miss a peer that disconnects in the middle of the log, so a cursor that has
  skipped an entry commits to the log's end (`LogPageBuilder`).
- **Cost:** One log row and one message per link for each such decision. A prune reads the rows of its
  heights until it finds a side block. Decisions that version 0.4.0 made have no entry.
- **Related:** `bug-restore-hides-absent-block.md`
- **Test:** `test_peer_fetches_a_side_block_that_a_restore_brings_back`, `CursorsOutliveAPruneOfSeveralBatches`
