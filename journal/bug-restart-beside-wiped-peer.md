# A current node stayed unready after a restart beside a wiped peer

**Found by** an independent test of the fixes in the engine.

**Symptom.** A node restarted while its only configured peer downloaded the chain from it. It was unready for 80 s or more, although it had the tip
of a ready inbound peer. Version 0.4.0 was ready after 0.5 s.

**Cause.** [Inbound peers have no vote](bug-false-sync-depth.md) while any configured or outbound peer is connected.

**Failed attempt.** A configured or outbound peer that was catching up below the node's starting tip voted last.
That caused [wrong answers](bug-ready-beside-outdated-inbound-peer.md), so the rule was removed.

**What the node can know.** In both cases it sees one wiped peer and one ready inbound peer with its own tip, so no rule on those inputs separates them.
Only the wiped peer knows whether its other peers hold more.

**Fix.** A node that is catching up tells a peer that it is *redundant* if it has read all logs, that peer holds every block that it lacks, and its other peers are ready or redundant.
A node needs no further wait if one peer is ready and all others are ready or redundant. Waiting for the download would have ended with the same blocks.
The script that showed the bug now measures 0.5 s.

**Limit.** A wiped peer reads only 512 entries ahead. While more remain, or another of its peers is catching up too, it cannot exclude a block that the node
lacks, and the node waits for up to 80 s. Comparing tips instead would miss side blocks.

**Tests.** `WipedConfiguredPeerDelaysNoRestartBesideAReadyInboundPeer`. For the opposite case,
`InboundPeersFalseReadinessEndsNoRestartBesideAWipedPeer` and `OutdatedInboundPeerEndsNoRestartBehindWipedPeers`.
