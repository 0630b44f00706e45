# A reader that reconnected before its first event missed a prune

**Found.** An independent test of the clients disconnected `follow_events` on an empty log, published and
pruned. The reader continued at height 4 without a `pruned` event. A reading of the code found the converse: a
resumed replay got a `pruned` event that an uninterrupted one omitted.

**Cause.** A replay omits the prunes that precede it, but only its connection knew when it had begun. Without
an event ID, a reconnection began a new replay; with one, it reported every gap.

**Fix.** The response has the replay's start in `Blockrelay-Replay-Start`, and `follow_events` sends it back.
An event without data could have carried an ID instead, but it would break simple parsers, and would not cover
a reader that has an event ID.

**Cost.** One optional header. A client that ignores it behaves as before.

**Test.** `tests/system/test_pruned_events.py`.
