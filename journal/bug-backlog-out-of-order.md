# A backlog beyond 512 blocks arrived out of order

**Found by** an independent test of the [disk rate](disk-rate.md#a-backlog-beyond-the-log-credit).

**Symptom.** While a delayed producer's backlog exceeded the log credit, the tip rose more slowly than the rate. Every block still arrived at the rate.

**Cause.** The reader kept the lowest 128 entries, and returned for more only after it had passed over the rest of the log. When those were
used up, the entries that it was passing took the rate.

**Fix.** The reader remembers one skipped range of the log for each producer. When half of a producer's retained entries are used up, it
subscribes at that range, refills the producer's share, and subscribes again where it was. A subscription no longer discards entries.
The messages are unchanged. In virtual time at 150 blocks/s, backlogs of 2,048 and 6,144 blocks took 15 and 45 s, and no block waited for its parent.

Withholding the rate from any block above a skipped one was rejected: one unavailable block would hide a producer's later ones.

**Cost.** A peer answers one subscription per second, so the reader retains 768 entries instead of 128. A peer's unresolved entries are
bounded by 1,792 instead of 512. Entries are retained in the order of the peer's log, so a backlog that the peer itself saved out of order can arrive so.

**Test.** `GrowthLimitTest.BacklogBeyondTheLogCreditArrivesInOrder`.
