# An unrelated orphan caused a false `chain_gap`

**Found by** code review, and reproduced with engines in virtual time. While a node fetched the parent of its peer's held blocks, it
reported the parent of an unrelated orphan as missing, and advised that block as a checkpoint.

**Cause.** `ChainMonitor` took the lowest waiting block as the start of every peer's branch.

**Fix.** It follows each peer's tip to its own missing ancestor. Beyond 512 waiting blocks, or after an invalid one, it still takes the lowest one.

**Cost.** Up to 512 index lookups per distinct waiting tip every 2 s, while a peer's tip is undelivered.

**Test.** `UnrelatedOrphanCausesNoChainGapDuringAFetch`.
