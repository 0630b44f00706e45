# A peer that connected during an orphan's download was queried only after 30 s

**Found by** an independent test of [the search for a rejected ancestor](bug-ancestor-search-skips-new-peer.md).

**Symptom.** A peer with the connecting headers connected after the 2 s search. The descendant was served for 27 s.

**Cause.** The pass for the new peer ran before the block was held.

**Fix.** A newly held orphan causes a pass after 1 s. The block is still held until then, which is the limit in
[bug-descendant-of-rejected-block-held.md](bug-descendant-of-rejected-block-held.md): searching again before the save
would let new links postpone a valid orphan indefinitely.

**Cost.** On a node that has rejected a block, at most one more pass per second while orphans arrive.

**Test.** `PeerThatConnectsAfterASearchIsQueriedOnceTheOrphanIsHeld`.
