# A preferred subnet could evict one peer after another

**Found by** a review of the slot policy, and reproduced on one peer manager in virtual time.

**Symptom.** A node whose link is preferred connects to a full node, evicts a peer and leaves. Another identity of its
party takes the free slot and delivers data. Each repetition evicted one more of the original peers.

**Cause.** The rank rule looked only at the current links, so a reconnection renewed the right to evict.

**Fix.** For an hour after a subnet's newcomer has evicted a peer, its rank evicts only peers that have connected since.
Rejected by argument: one eviction per subnet and hour, which would keep a restarted correct node out of the few nodes
that prefer it.

**Cost.** Up to 1,024 entries of 16 bytes. A node that restarts within the hour is refused by a full node if all of that
node's newer inbound peers are preferred or protected.

**Test.** `PeerSlotTest.APreferredNodeThatReconnectsEvictsOnlyThePeerThatTookItsSlot`. Without the fix, three repetitions evict
three original peers.
