# The disk rate warning advised a request that fails

**Found by** an independent test of the package.

**Symptom.** `reject` of the block in the warning got 404.

**Cause.** Only a held block can be rejected, and a delayed block is not held.

**Fix.** The warning and operations.md give the steps that work: revoke the key, which drops the delayed blocks, and reject the lowest invalid held block. Only the ledger knows which one that is. It costs nothing.

**Test.** `test_revocation_and_rejection_end_the_warning`.
