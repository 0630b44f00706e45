# Each restart permitted a new burst

**Found by** a review of the disk rate.

**Symptom.** A producer that was delayed before a restart could store its whole backlog after it, and then another burst.

**Cause.** The levels were only in memory, and the burst limit did not apply until the node had caught up.

**Fix.** A level above a sixteenth of the burst is saved as a record, [rounded](bug-restarts-raise-disk-level.md) so that few changes need a write. After a start,
the limit applies to such a producer at once.

**Cost.** The engine has no wall clock, so a level does not fall while the node is down. A correct producer that had used part of its
burst gets only the rest for the catch-up, and then the rate. Raising `max_producer_burst_bytes` ends that. A crash loses the growth of the last 500 ms.

**Test.** `GrowthLimitTest.RestartPermitsNoNewBurst`.

Blocks in progress still complete, as documented. They raise the level too, so the producer waits for that much longer.
