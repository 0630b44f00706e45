# A delayed branch that finality excludes kept a node catching up

**Found by** an independent test of [the fix for delayed backlogs](bug-ready-during-delayed-backlog.md), which introduced it.

**Symptom.** A node's only configured peer followed a flood that forks below the node's finalized block. The node answered 503 for absent blocks in 100 of 100 samples.
Before that fix it was unready too, but catching up in 1 of 100. A checkpoint or a prune that excludes the branch had the same effect.

**Cause.** `find_delayed_backlog` did not check that the branch can become the tip's. Held blocks separate the delayed headers from the fork.

**Fix.** `ExcludedBranchFinder` follows the ancestors of the backlog's highest block through the tracker and the store. If they miss the finalized block or the checkpoint,
or one is invalid, rejected or pruned before its delivery, those blocks and their descendants no longer count. An undo or a rejection discards the results.

**Rejected design.** Counting only branches that are known to connect: by reading, an unread header or a failed lookup would bring back the false 404s.

**Cost.** One index lookup per 100 ms at most during a backlog on the tip, and up to 512 per 100 ms on a side branch. An excluded branch counts until its search ends.
A branch whose missing ancestor has an unknown producer still counts, because a new producer set can admit it.

**Tests.** `test_delayed_branch_that_finality_excludes_is_no_catch_up`, `DelayedBranchIsACatchUpUntilFinalityExcludesIt`, `DelayedBranchThatTheCheckpointExcludesIsNoCatchUp`,
`DelayedBranchThatAPruneExcludesIsACatchUpAfterTheUndo` and `DelayedBacklogAboveTheFinalizedBlockIsACatchUp`.
