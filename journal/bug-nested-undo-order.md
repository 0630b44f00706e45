# A restored index deleted blocks after nested rejections were undone

**Found by** an independent test of the undo files.

**Symptom.** A child and its parent were rejected, backed up and undone, and the parent was rejected and undone again. Restoring the index deleted the child and its descendants.

**Cause.** The parent's second rejection superseded its first undo, so start-up tried the child's undo while the parent was still rejected, and dropped it.

**Fix.** Start-up repeats the refused undos until a pass applies none. It costs one more pass after a restore.

**Test.** `test_restored_index_repeats_the_undo_of_a_nested_rejection`.

[Generations](bug-index-from-before-wipe.md) have since replaced this fix and its cost. The test remains.
