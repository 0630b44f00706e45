# A block was held after finality or a revocation had excluded it

**Found.** A report of one independent test of the core, reproduced by another. A block arrived on a full disk. The ledger
then finalized a higher block, or removed the producer. Once there was space, the block was held and delivered.

**Cause.** The producer set and the finalized height were checked until a save began, but not at its commit.

**Fix.** The commit checks them too, for each block that has no entry in the index. A publish call that is still waiting
for its answer is exempt, because it is concurrent with the decision.

**Cost.** One more check of the policy per block.

**Tests.** `FinalityRefusesTheBlock` and `RevocationRefusesTheBlockUntilTheReadmission` in
`tests/engine/failing_save_test.cpp`.
