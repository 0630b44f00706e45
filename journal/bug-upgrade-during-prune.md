# An upgrade during a prune corrupted the totals

- **Found by:** An independent test of the operator's procedures.
- **Symptom:** After the upgrade of a format 1 or 2 directory with an unfinished prune,
  `held_block_count` was 2^64 - 2.
- **Cause:** Those formats subtract a block when it is pruned, and later ones when it is deleted, so
  it was subtracted twice.
- **Fix:** Every start counts the blocks in the scan that already computes the producers' usage.
  That also repairs directories that are upgraded already.
- **Cost:** None.
- **Test:** `test_upgrade_counts_the_blocks_of_an_unfinished_prune_once`
