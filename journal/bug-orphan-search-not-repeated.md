# Descendants of a rejected block stayed held although a peer had the connecting headers

**Found by** code review, and reproduced with engines in virtual time.

| Cause in `OrphanChecker` | Fix | Test |
| --- | --- | --- |
| Beyond 256 missing parents, it forgot the failed searches until the next rejection or start. 507 of 520 descendants stayed held. | The next pass reads the held log again from the first orphan. | `FailedSearchesAreRepeatedForMoreOrphansThanOneScanKeeps` |
| No pass began before the previous one had ended, and a search below a checkpoint takes one round trip per height. | A due pass takes over the running searches, unless there are more than 256 missing parents. | `LongSearchDelaysNoRepetitionOfAnotherSearch` |

**Cost.** With more than 256 missing parents, that part of the log is read every 30 s and for each new peer.
