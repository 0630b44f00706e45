# A change of the producer set ended a catch-up

**Closed by [the header tree](header-tree.md).** The rest of this page describes version 0.5.0.

**Found by** an independent test of the core.

**Symptom.** A node with 7,200 blocks restarted 700 blocks behind one correct peer, with a round trip of 250 ms. Its ledger added a producer during the catch-up.
The node was ready 2 s later, 330 blocks behind, and answered 404 for blocks that the peer held. An undo had the same effect.

**Cause.** Such a change discards all holders and restarts every log. No block is missing until the reader has passed the entries that the node already holds.
Only block data restarted the timeouts, so the headers counted as complete after 1 s, although log pages kept arriving.

**Fix.** If the logs restart during a catch-up, the pages of a peer with a higher tip restart the 10 s timeout, and the 1 s timeout does not apply. A starting node also
waits for such a peer if it disconnects. Pages are only claims, so they count until a deadline that depends on fetched data, and a start still ends within 80 s.
A node that is ready, or is at its peers' height, does not wait.

A start without a saved cursor had the same fault after 10 s of reading. Its pages now count too, until one peer's log has been read to its end.

**Rejected designs.** Counting the pages of every log would let any faulty peer delay every start by 80 s. Reading the log to its end before the reread would
fetch the blocks of an added producer one gap at a time.

**Cost.** After such a change during a catch-up, a faulty peer with a false tip and an endless log can prolong the catch-up to 80 s instead of 10 s.
So it can at a start at which the node reads no other log.

**Tests.** `ProducerChangeOrUndoEndsNoCatchUp` and `RereadOfAnEndlessLogDelaysAStartByAtMost80Seconds`; for the start, `LongLogDelaysAStartOnlyUntilAnotherLogIsRead`.
`RereadDelaysNoStartAtThePeersHeightAndNoReadyNode` covers the unchanged cases.

**Limits.** A reread that lasts more than about 70 s still ends the catch-up early: by calculation, about 140,000 blocks at a round trip of 250 ms. A log that a starting node
reads without a saved cursor still gets 10 s if another peer's log is complete. A correct peer's long log looks like a faulty peer's endless one until it ends,
so no timeout both bounds the start and avoids the 404. `StaysUnreadyWhileReadingPeerLog` is expected to fail.
