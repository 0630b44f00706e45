# A prune behind a head change deleted less than it reported

**Found by** a review of the decision queue.

**Symptom.** If a queued head change or rejection lowered the prune limit, a prune behind it deleted only up to the new limit, and got 200.

**Cause.** The limit was checked when the request arrived, and the height was clamped when it was applied.

**Fix.** The same check runs when the prune is applied, and its failure is a 409 that changes nothing.

**Cost.** `Engine::prune_blocks` takes a `DecisionCallback`.

**Test.** `DecisionOrderTest.PruneBehindALowerHeadIsRefused`.
