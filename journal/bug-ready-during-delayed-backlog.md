# A node far behind a delayed backlog was ready

**Found by** an independent test of synchronisation.

**Symptom.** The disk rate limited a running node to 18 blocks per second of a peer's chain of 1,300. It alternated between unready and ready, and answered 404
more than 1,000 heights behind. Version 0.4.0 does the same.

**Cause.** Delayed blocks counted for no target height, so the catch-up ended whenever the producer was limited.

**Rejected design.** Stricter rules in `ChainMonitor`: a stall changes no 404, takes seconds to detect, and the node's own followers outvote the holder.

**Fix.** `find_delayed_backlog` raises the target height to the delayed blocks that most configured or outbound peers hold. Their headers are checked,
so a false tip alone has no effect. The timeout for data does not run during the delay.

**Cost.** Such a node is unready and accepts no drafts until it is within one height, also after a restart. A faulty producer whose chain most of those peers follow
causes that state until the ledger rejects the chain or [finalizes another](bug-excluded-branch-prolongs-catch-up.md).

**Tests.** `test_node_behind_a_delayed_backlog_is_not_ready`, `DelayedBacklogOfMostVotersIsACatchUpAcrossARestart` and
`DelayedBranchOfMostVotersIsACatchUpUntilItIsRejected`.

**Later.** The symptom remained if only a minority or inbound peers held the backlog, because counting any holder's descendants of the tip caused
[a regression](bug-minority-backlog-prolongs-catch-up.md). With the [header tree](header-tree.md) those blocks are pending, and such a backlog counts while the tip
follows it (`test_node_behind_an_inbound_backlog_is_not_ready`).
