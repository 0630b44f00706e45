# A held descendant above two gaps survived its ancestor's rejection

**Found by** the record checker, in two of six runs on 32 cores. A connected peer had every header.

**Cause.** The search from the upper gap passed the held block between the gaps before the lower gap's refusal was
written. It then returned only that refusal, and counted as finished.

**Fix.** A search also returns a refusal for its first gap, so each gap gets its entry from its own search.

**Cost.** None.

**Test.** `RejectionReachesOrphansAboveSeveralGapsBeforeItsAnswer` in `tests/engine/ancestry_test.cpp`.
