# A block was reported as held although its file was deleted

**Found.** An independent test of the core. With the index on a full disk, a block was written but not committed.
The ledger pruned its height, or rejected its parent, and undid that. Once there was space, the block was held and
delivered without a file.

**Cause.** The writer assumed that a written file stays until its commit. But a failing commit had already deleted
the discarded blocks, and the plan after the undo kept one of them.

**Fix.** A commit first writes every block again that a failed commit discarded, or whose save was unfinished at an
undo. Deleting the files after the commit instead would not cover a failure between two deletions, or the garbage
collection of a damaged block's replacement.

**Cost.** Such a block is written again at each attempt to commit it, ahead of other index updates.

**Tests.** `BlockHasItsContentsAfter*` in `tests/engine/failing_save_test.cpp`.
