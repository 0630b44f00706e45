# A restored index does not hold a later block below its finalized height (open)

**Found by** the record checker, in one of eight runs on 32 cores.

**Symptom.** After a rebuild or a wipe, which resets finality, the node held a side block. The index from before that was then
restored. The block got 404, although its file stayed.

**Cause.** Start-up adopts no unindexed file up to the finalized height, because it may be from an interrupted save
(bug-adopted-competitor-of-finalized-block.md).

**No fix has been tried.** `IndexGeneration::is_index_stale` distinguishes the two cases, so a stale index could adopt the file.

**Test.** `test_restored_index_holds_a_later_block_below_its_finalized_height`, expected to fail.
