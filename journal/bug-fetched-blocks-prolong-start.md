# Fetched blocks prolonged a start beside one ready voter

**Found by** an independent test of the fixes in the engine.

**Symptom.** A current node restarted beside a wiped peer and a ready peer that got its blocks through the node. It stayed unready for as long as it
fetched a new block every 3 s from an inbound producer.

**Cause.** One ready voter among others suffices after 10 s in which the node has fetched nothing that this voter lacks. A voter that is downstream lacks every new block.

**Fix.** [A wiped peer has no vote](bug-restart-beside-wiped-peer.md) at a node that restarts with its blocks, so the ready voter suffices at once.

**Test.** `FetchedBlocksProlongNoRestartBesideAWipedPeer`.

**Still open** if the node started without blocks, or if the other voter reports a current tip and keeps claiming to be catching up. A limit on the total
wait was not built: a false claim to be ready would then end any catch-up that lasts longer. `FetchedBlocksProlongNoRestartBesideAFalseCatchUp` is expected to fail.
