# The ancestor search had no total timeout

**Found by** an independent test of the fixes in the index.

**Symptom.** A node with a checkpoint at height 300 and one past rejection held a branch that forks below the checkpoint after 43 s, at a
round trip of 100 ms. A valid child of the tip, behind 600 blocks of that branch in the peer's log, was held after 51 s.

**Cause.** The search takes one round trip per header, down to height 1, and only each query had a timeout. The blocks that waited for it used
all of the peer's log credit.

**Fix.** `AncestryChecker` stops waiting for peers 5 s after a search began, however many rejections have restarted it. An undo rereads the logs, and starts a new timeout. Lookups in the
node's own index have no timeout. `OrphanChecker` then searches from the held block, and deletes it if an ancestor is rejected.

**Cost.** A descendant whose gap to the rejected block takes more than 5 s of round trips is held until that second search ends. The second search
still goes below the checkpoint, because a rejected block may be there.

**Tests.** `LongSearchBelowTheCheckpointDelaysNoBlockBeyondItsTimeout` and `DescendantBeyondTheSearchTimeoutIsRejectedLater`.
