# A restored index deleted the blocks of a later undo

- **Found by:** An independent test of the operator's procedures.
- **Symptom:** With an index from before the undo of a prune or rejection, start-up deleted the
  restored blocks and the later descendants of the rejected one.
- **Cause:** The index was the only record of an undo, and the files look the same as those of an
  interrupted deletion.
- **Fix:** Each undo leaves an empty file in `blocks/`, and start-up repeats the undos that the
  index lacks (`UndoLog`). Keeping all such files instead would have stopped interrupted deletions
  from completing.
- **Cost:** One inode for each undo until it is superseded; one directory sync per undo; one more directory
  listing at start-up. Undos made by version 0.4.0 left no file, so they are not protected.
- **Test:** `test_restored_index_keeps_the_blocks_of_a_later_undo`

[Generations](bug-index-from-before-wipe.md) have since replaced this fix and its cost. The test remains.
