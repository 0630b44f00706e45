# Fetched blocks prolonged a start without limit

**Found by** an independent test of the fixes in the engine.

**Symptom.** A current node restarted beside a wiped peer and a ready peer that gets its blocks through the node. It stayed unready for as long as it
fetched a new block every 3 s from an inbound producer. Version 0.4.0 was ready after 0.5 s.

**Cause.** Each fetch of a block that no ready voter held restarted the timeouts for the peers that are catching up. A downstream voter lacks every new block at first.

**Attempts.** Denying the wiped peer its vote [caused wrong answers](bug-restart-beside-wiped-peer.md). A limit on the total wait was not built: a false claim to be
ready would then end any catch-up that lasts longer.

**Fix.** A fetch restarts no timeout if the node lacks only the next height and only ready peers hold it. Such a block is no evidence that a peer
which is catching up has more to supply.

**Limit.** A peer that claims to be catching up, and keeps holding new blocks before the node and its ready voter do, still prolongs the start. The node receives the
same messages as in `OnePeersFalseReadinessEndsNoCatchUp`, where those blocks are old and the ready voter lies.

**Tests.** `FetchedBlocksProlongNoRestartBesideAWipedPeer`, `FetchedBlocksProlongNoRestartBesideAFalseCatchUp` and `FetchedBlocksProlongNoFalseCatchUpOfTheOnlyVoter`.
