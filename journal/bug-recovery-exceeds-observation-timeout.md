# Recoveries exceeded the testnet's timeout on a loaded host (not reproduced)

**Found by** earlier promise checks, in `consumer-links`, `mass-wipe`, `deep-fork` and `early-writes`. Every block arrived within 90 s,
but not within the default 15 s.

**Check.** On 32 cores, with four scenarios running at once, each passed with its own seed and the default timeout. The slowest
recoveries took 7.7, 8.9, 10.4 and 7.2 s. In the first three scenarios, the first data arrived within 2 s, so those recoveries did not
begin with a timeout.

**Probable cause.** Killed and wiped nodes transfer at 4 to 45% of the ideal rate even then, which leaves less than a factor of two for a loaded host. What
limits that rate was not traced. There is no fix and no test; the scenarios' seeds and limits are unchanged.
