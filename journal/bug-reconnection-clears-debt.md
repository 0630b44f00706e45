# A reconnection cleared a withholding peer's debt

**Found by** a review of the stream's debts.

**Symptom.** A peer that attracted stripes and withheld them could reconnect, and so delay every block by one timeout
instead of only the first.

**Cause.** `PeerHistory` kept debts per link. A link that closed before its stream was recorded left no debt at all.

**Fix.** A closed link leaves its debt, including the outcome of its unrecorded streams, with its network group. New links of
that group start with it, and it decays as other debts do. Node IDs are free, so a debt per node ID would not help.

**Cost.** Up to 256 entries. A correct node inherits the debt of a faulty one in its subnet, and keeps the debt from its own
crash during a block, until it has delivered as many stripes or the debt has decayed. A party with many subnets can still use each once.

**Tests.** `PeerHistoryTest.ADebtOutlastsItsLinkAndDecaysInItsNetworkGroup` and `ADisconnectionDuringAStreamHidesNoFailure`.
