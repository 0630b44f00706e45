# A restored index's rejection deletes held blocks above a gap

- **Found by:** the record checker, in two runs.
- **Symptom:** After a restore of only the index, the node serves its block files, and deletes them once peers connect.
- **Cause:** `undo_stale_decisions` finds a rejection only through the index entry of a file's block or its parent. If the
  blocks between them were pruned, the rejection stays, and the peers' headers later connect the files to it.
- **Fix:** The start undoes every rejection below a file whose ancestry it cannot follow.
- **Cost:** That includes unrelated rejections, which the ledger must repeat.
- **Test:** `test_restored_rejection_deletes_no_block_above_a_pruned_range`.

An independent test of the fix found that [a damaged file hid the gap](bug-damaged-file-hides-gap.md).
It also found [a regression](bug-restore-readmits-revoked-blocks.md), whose fix keeps the rejections that the replaced index also had.
