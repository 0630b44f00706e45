# A committed producer set did not apply until the next start

**Found by** reading the code for [other blocks that follow a revocation](bug-repeated-publish-overtakes-decision.md).

**Symptom.** In an engine test, a rejection had moved the tip below the prune height, and lowering that height kept failing. A
new producer set was then committed, but its request failed and the running node kept the former set.

**Cause.** Every decision ends with the correction of the prune height, whose failure counted as that of the decision.

**Fix.** A producer set, which cannot move the tip, omits the correction. The periodic maintenance repeats it.

**Cost.** None.

**Test.** `ProducerSetAppliesWhileTheCorrectionOfThePruneHeightFails`.
