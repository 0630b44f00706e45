# One peer's false `sync_depth` made a node ready early

**Found by** a review of the effects of false values. A wiped node whose correct peers were wiped too became ready at
height 0 once any peer claimed to be ready, and answered 404 for existing blocks.

**Cause.** One claim sufficed, even from an inbound peer.

**Fix.** Only configured and outbound peers vote, if there are any, and a start needs two ready voters or all of them. One
ready voter among others suffices after a timeout in which the node has fetched nothing that this voter lacks. A node
without configured peers also waits up to 2 s for a second outbound link.

**Cost.** A start beside one ready voter lasts until the others are synchronised, or 10 s (60 s for several) longer.

**What no rule can give.** The promises said that one unreachable or lying peer does not prolong a catch-up, and also that
the node then has its peers' blocks. A silent peer cannot be told from a slow one that alone holds a block, nor a false
claim to be catching up from a true one beside a false claim to be ready. Ending the wait at once would trade a bounded
delay for a false 404, so the timeouts remain. A node with one voter has nothing to compare it with. The promise is unchanged,
and the delay is an open bug: `test_unreachable_peer_does_not_prolong_the_catch_up` is expected to fail.

**Tests.** `OnePeersFalseReadinessEndsNoCatchUp` and `InboundPeersFalseReadinessEndsNoCatchUp`. The two
`OnePeersFalseCatchUp` tests bound the cost.

## Why the wait for an unreachable peer stays open

A node has the configured peers R and U. R is ready, and nothing arrives from U for t seconds. In one execution U is stopped.
In another U is correct and alone holds a block, and its packets are lost for t seconds. Until t the node receives the same messages in both, and so does R, which
need not know U; no added message helps. A node that is ready before t in the first execution therefore answers 404 in the second, without having
its peers' blocks. Any timeout chooses between the two faults, and the delay is the lesser one.

`FalseReadinessOfTheOnlyVoterEndsNoStart` shows that a node trusts its only voter, and is expected to fail.
