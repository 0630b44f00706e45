# A current node stayed unready after a restart beside a wiped peer

**Found by** an independent test of the fixes in the engine.

**Symptom.** A node restarted while its only configured peer downloaded the chain from it. It was unready for 80 s or more, although it had the tip
of a ready inbound peer.

**Cause.** [Inbound peers had no vote](bug-false-sync-depth.md) while any configured or outbound peer was connected.

**Fix.** A configured or outbound peer that is catching up more than one height below the tip with which the node started votes only if all
peers are like it. Such a peer must download the node's own chain before it can confirm anything. A node that started without blocks is not affected.

**Test.** `WipedConfiguredPeerDelaysNoRestartBesideAReadyInboundPeer`.

**Cost, and an open bug.** If the restarted node lacks blocks, and its only remaining voter, which may be an inbound peer, falsely claims to be ready, the node is ready early, as in
0.4.0. It cannot tell that peer from a correct one until the wiped peer has caught up.
`InboundPeersFalseReadinessEndsNoRestartBesideAWipedPeer` is expected to fail.
