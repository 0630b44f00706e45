# Fetched blocks prolong a start beside one ready voter (open)

**Found by** an independent test of the fixes in the engine.

**Symptom.** A current node restarts beside a wiped peer and a ready peer that gets its blocks through the node. It stays unready for as long as it
fetches a new block every 3 s from an inbound producer. Version 0.4.0 was ready after 0.5 s.

**Cause.** One ready voter among others suffices after 10 s in which the node has fetched nothing that this voter lacks. A downstream voter lacks every new block at first.

**Attempts.** Denying the wiped peer its vote [caused wrong answers](bug-restart-beside-wiped-peer.md). A limit on the total wait was not built: a false claim to be
ready would then end any catch-up that lasts longer.

**Tests.** `FetchedBlocksProlongNoRestartBesideAWipedPeer` and `FetchedBlocksProlongNoRestartBesideAFalseCatchUp` are expected to fail.
