# The search for a rejected ancestor did not query a new peer

**Found by** a review of `AncestorSearch`, prompted by recorded fault runs.

**Symptom.** A node held and served a descendant of a rejected block for up to 30 s, although a peer with the
connecting headers had connected during the 2 s search. The headers were below the prune height, so the log reader
did not request them. Links come up one after another at every start, so this needs no fault.

**Cause.** Each header was queried once, on the links of that moment. `OrphanChecker` repeats its searches for a new
peer, but only for blocks that are already held.

**Fix.** A running query is repeated when a link appears. The timeouts are unchanged.

**Cost.** One GetHeaders entry per link for each new peer during a search.

**Test.** `PeerThatConnectsDuringASearchIsQueried` in `tests/engine/ancestry_test.cpp`.

**The recorded runs had another cause.** In all six cases of four records, each peer had pruned or never held a
connecting block, which is the limit in [bug-descendant-of-rejected-block-held.md](bug-descendant-of-rejected-block-held.md).
The record checker now has a second rule, which fails only if peers without faults held those blocks.
