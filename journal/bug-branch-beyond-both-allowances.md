# A branch beyond both allowances delays a correct producer's block (open)

**Found by** a review of the [disk rate](disk-rate.md).

**Symptom.** A block is held but undelivered while its ancestors exceed their producer's burst and its own producer's allowance as a sponsor. They
arrive at the two rates.

**Cause.** Delivery needs all ancestors on disk, and a node cannot tell a correct sponsor from a second faulty producer.

**Fix.** None is possible within a bound on disk growth: any rule that stores every such branch at once lets two producers fill the disk at link speed.
Raising `max_producer_burst_bytes` ends the delay.

**Test.** `GrowthLimitTest.BranchBeyondBothAllowancesDoesNotDelayACorrectProducer`, which is expected to fail.
