# A correct producer's block was delayed once it built on a second delayed branch

**Found.** An independent test of the disk rate, without a fault. The first branch's download stopped with 61 blocks
left, although both branches fitted the sponsor's allowance.

**Cause.** `GapFinder` kept one gap for each producer, and a start loaded only each producer's latest waiting block.

**Fix.** It keeps each producer's latest 16 distinct gaps, also across a restart. Some bound must
remain, because each gap causes a query to every peer. A gap beyond it is filled at the limited producer's own rate.

Earlier versions lost a gap at a restart, [behind 16 waiting blocks](bug-restart-loses-older-gap.md) or
[after a rejection](bug-rejected-waiting-block-hides-gap.md).

**Cost.** A faulty producer can cause 16 queries per link every 30 s, instead of one.

**Test.** `ProducerIsChargedForEachBranchThatItBuildsOn` in `tests/engine/growth_limit_test.cpp`.
