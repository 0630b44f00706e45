# A revocation waited for the saves of the blocks that it was to stop

**Found by** an independent test of [the ordering of decisions](bug-publish-overlaps-decision.md), which caused it.

**Symptom.** With 50 ms syncs, a revocation took 2 s, in which about 80 more blocks of that key became held, and a publish request waited.

**Cause.** A decision waited for all earlier saves, although only a publish request needs that order.

**Fix.** Every decision waits only for the saves of unanswered publish requests. The commit refuses the peers' blocks.

**Cost.** A received block that is being saved during its prune or rejection may get no event, as if it had arrived later.

**Test.** `RevocationDoesNotWaitForThePeersBlocks`.
