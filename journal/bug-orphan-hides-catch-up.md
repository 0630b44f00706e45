# An unrelated orphan hid a catch-up

**Found by** a review of [the fix for high orphans](bug-orphan-ends-readiness.md).

**Symptom.** A node fetched the block after its tip, and held two descendants of it and one orphan. It stayed ready three heights behind its peer.

**Cause.** `WaitingBranchMonitor` followed only the lowest waiting block, which was the orphan. In the opposite order, an orphan's height became the target height.

**Fix.** The monitor searches upwards from the blocks in progress, the known gaps and the blocks whose delivery is due. The target is the height that it has verified.

**Cost.** While a block waits more than one height above the tip, each event costs one index query per gap and block in progress, and up to 512 for a long side branch.

**Test.** `UnrelatedOrphanHidesNoCatchUp`.
