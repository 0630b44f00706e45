# An index from before a rebuild deleted held blocks

- **Found by:** An independent test of storage.
- **Symptom:** A rebuilt index accepted a formerly rejected or pruned block and its descendants.
  Restoring the earlier index deleted them.
- **Cause:** The rebuild discarded the decisions without leaving an undo file.
- **Fix:** A rebuild leaves an undo file. An older index then undoes the decisions that would delete
  an existing block file. Undoing all of them would have reversed decisions that still hold.
- **Cost:** One more directory listing when the index is empty. Such a restore also keeps the files
  of an interrupted deletion.
- **Test:** `test_index_from_before_a_rebuild_deletes_no_block`

[Generations](bug-index-from-before-wipe.md) have since replaced this fix and its cost. The test remains.
