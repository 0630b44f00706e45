# One orphan made a current node unready during every fetch

**Found by** an independent test of synchronisation: beside a held orphan at height 1,001, `/readyz` answered 503 while
the node fetched only the block after its tip.

**Cause.** While any block was missing, the greatest held height counted as the target. That was meant for the held
descendants of the missing block, but did not check that they descend from it.

**Fix.** `WaitingBranchMonitor` follows the lowest waiting block from two heights above the tip to its missing ancestor.
Held blocks raise the target only if that ancestor is being fetched or has just been delivered.

**Cost.** One index lookup per event while a block waits more than one height above the tip.

**Tests.** `HighOrphanLeavesTheNodeReadyWhileItFetchesTheNextBlock`, and for the opposite case
`FetchOfTheNextBlockIsACatchUpIfHeldBlocksWaitForIt`.
