# Start-up held a new competitor of a finalized block

- **Found by:** Reading the code.
- **Symptom:** An unindexed file at a finalized height became a held block.
- **Cause:** Start-up checked only the prune height.
- **Fix:** Such a file is ignored. It is not deleted, because a restored index may have a finality
  that a checkpoint has since reset.
- **Cost:** The file is read at each start, until a start after the pruning of its height removes
  it.
- **Test:** `test_unindexed_competitor_of_a_finalized_block_is_not_held`
