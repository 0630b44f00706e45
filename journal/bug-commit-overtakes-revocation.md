# A peer's block was committed directly after its key's revocation

**Found by** an independent test of [the ordering of decisions](bug-publish-overlaps-decision.md), which caused it.

**Symptom.** In 3 of 100 rounds, a block became held after `GET /v1/producers` had shown its key as revoked.

**Cause.** The new set was applied by a queued action, and the next commit was planned before that action ran.

**Fix.** The set is applied when its write completes, before the next index update starts. This costs nothing.

**Test.** `CommitThatIsQueuedBehindARevocationAppliesIt`.
