# A restored rejection deleted the intact blocks above a damaged file

- **Found by:** an independent test of [an earlier fix](bug-restored-rejection-across-gap.md), which was incomplete.
- **Symptom:** The lowest file of a pruned node had a damaged header. After an index restore, the block above it was
  deleted and got 410.
- **Cause:** The start expected a parent's file to report any gap below it, but a damaged file names no parent.
- **Fix:** Such a file counts as a gap itself.
- **Cost:** The start also reads the header of each parent that the index does not list as stored.
- **Test:** `test_restored_rejection_deletes_no_block_above_a_damaged_file`.
