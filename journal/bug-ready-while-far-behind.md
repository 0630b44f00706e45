# A node was ready while far behind or on a minority branch

**Found by** code review, and reproduced with engines in virtual time.

| Case | Cause | Fix | Test |
| --- | --- | --- | --- |
| A node fetched a long chain, was ready and answered 404. | One stalled block excluded all blocks of its holders from the target height. | A branch whose data is arriving counts, whoever holds it. | `StalledBlockOfAPeerHidesNoCatchUpFromThatPeer` |
| A node that extended a minority branch, or followed at the disk rate, was ready. | Any move of its own tip ended a stall, and restarted the 2 s before the next one. | A move answers only the peers whose previous tip is now delivered, and those whose tip stays and is lower or unverified. | `NodeThatExtendsAMinorityBranchIsNotReady`, `NodeThatFollowsFarBehindAtTheDiskRateIsNotReady` |

**Cost.** A node that stays behind its peers reads their tips from the index every 2 s, also while its own tip moves.
