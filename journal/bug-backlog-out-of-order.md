# A backlog beyond 512 blocks arrives out of order (open)

**Found by** an independent test of the [disk rate](disk-rate.md#a-backlog-beyond-the-log-credit).

**Symptom.** While a delayed producer's backlog exceeds the log credit, the tip rises more slowly than the rate. Every block still arrives at the rate.

**Cause.** The reader keeps the lowest 128 entries and passes over the rest of the log. When those are used up, the entries that it is
passing take the rate.

**Fix.** None was attempted. It needs a second cursor per peer, or a rule that withholds the rate from any block above a skipped one. That rule
would let one unavailable block hide a producer's later ones.

**Test.** `GrowthLimitTest.BacklogBeyondTheLogCreditArrivesInOrder`, which is expected to fail.
