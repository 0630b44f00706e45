# A current node stays unready after a restart beside a wiped peer (open)

**Found by** an independent test of the fixes in the engine.

**Symptom.** A node restarts while its only configured peer downloads the chain from it. It is unready for 80 s or more, although it has the tip
of a ready inbound peer. Version 0.4.0 was ready after 0.5 s.

**Cause.** [Inbound peers have no vote](bug-false-sync-depth.md) while any configured or outbound peer is connected.

**Failed attempt.** A configured or outbound peer that was catching up below the node's starting tip voted last. The node was then ready in 0.5 s. But an
independent test showed a wrong answer without any liar: an outdated node trusted an equally outdated downstream peer, and answered 404 for a block that it had
missed. A late 503 is the lesser fault, so that rule was removed. A fix needs evidence that the inbound peer has another source.

**Tests.** `WipedConfiguredPeerDelaysNoRestartBesideAReadyInboundPeer` is expected to fail.
`InboundPeersFalseReadinessEndsNoRestartBesideAWipedPeer` fails with the removed rule.
