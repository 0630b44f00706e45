# A branch beyond both allowances delays a correct producer's block (open)

**Found by** a review of the [disk rate](disk-rate.md).

**Symptom.** A block is held but undelivered while its ancestors exceed their producer's burst and its own producer's allowance as a sponsor. The
excess arrives at the disk rate.

**Cause.** Delivery needs all ancestors on disk, and a node cannot tell a correct sponsor from a second faulty producer.

**Attempt.** Without the sponsor's limit in `GrowthLimiter::can_sponsor`, the test's block is delivered. The node then stores 297 blocks within 10 s,
against two bursts of 10 blocks and a rate of 0.001 blocks/s. The sponsor pays for one block, however long the branch is. If the sponsor is faulty, the node
receives exactly the same messages, so the same run shows unbounded growth. The change was reverted.

**Fix.** None is possible within a bound on disk growth: any rule that stores every such branch at once lets two producers fill the disk at link speed.
Raising `max_producer_burst_bytes` ends the delay.

**Test.** `GrowthLimitTest.BranchBeyondBothQuotasDoesNotDelayACorrectProducer`, which is expected to fail.
