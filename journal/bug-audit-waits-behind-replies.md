# The audit disconnected a holder that was sending a block

**Found.** An independent test of the peer layer fetched five 4 MiB transactions from a sole holder at 2 Mbit/s.
The node closed the link five or six times with "the peer supplies no block data", and lacked the block after 420 s.

**Cause.** The server answered in order, so an audit waited behind two replies of at least one transaction each,
which took longer than its 12 s.

**Fix.** The server answers one audit per link before its other requests, even between the parts of a reply. The
auditor is unchanged, so only correct bytes pass. Crediting reply parts would let unverifiable bytes keep a slot,
and crediting verified chunks would not help, because this block is one chunk. The same test now has the block
after 94 s, without a disconnection.

**Cost.** A link can have five loaded payloads instead of four, and its replies pause for an audit's disk read.
A holder of version 0.4.0 still answers in order, and can fail its audit until it is upgraded.

**Test.** `OneAuditPrecedesTheRemainderOfALargeReply` in `tests/fetch/server_test.cpp`.
