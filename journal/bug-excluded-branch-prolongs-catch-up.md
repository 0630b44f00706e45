# A delayed branch that finality excludes keeps a node catching up (open)

**Found by** an independent test of [the fix for delayed backlogs](bug-ready-during-delayed-backlog.md), which introduced it.

**Symptom.** A node's only configured peer followed a flood that forks below the node's finalized block. The node answered 503 for absent blocks in 100 of 100 samples.
Before that fix it was unready too, but catching up in 1 of 100.

**Cause.** `find_delayed_backlog` does not check that the branch can be delivered. Held orphans separate the delayed headers from the refused block,
so that check requires a lookup in the store. No fix was attempted.

**Remedy.** Reject the lowest held orphan of the branch.

**Test.** `test_delayed_branch_that_finality_excludes_is_no_catch_up`, expected to fail.
