# A restored index did not hold a later block below its finalized height

**Found by** the record checker, in one of eight runs on 32 cores.

**Symptom.** After a rebuild or a wipe, which resets finality, the node held a side block. The index from before that was then
restored. The block got 404, although its file stayed.

**Cause.** Start-up adopted no unindexed file up to the finalized height, because it may be from an interrupted save
(bug-adopted-competitor-of-finalized-block.md).

**Fix.** A stale index adopts the file. It stays stale until that is committed, so an interrupted start is repeated in full.

**Cost.** One more commit at such a start. A restore also adopts the file of an interrupted save, as a side block.

**Test.** `test_restored_index_holds_a_later_block_below_its_finalized_height`.
