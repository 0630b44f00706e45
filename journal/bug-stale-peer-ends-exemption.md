# A stale first peer ended the catch-up's exemption from the burst limit

**Found by** reading the code, and reproduced in virtual time.

**Symptom.** A new node had two configured peers. An empty one connected first, and a current one started a second later. The node stored 55 of
222 blocks, and the others waited for the disk rate.

**Cause.** The exemption ends at the median height of the connected ready peers. The node evaluated it as soon as one had answered.

**Fix.** A starting node evaluates it once its peers have connected, or once a link is 10 s old. A connected peer counts against the end until its first
message, and while it is catching up ahead of this node. A peer that connects later is treated like a healed partition, for which the burst exists.

**Cost.** While a configured peer is unreachable, a flood is exempt for up to 10 s longer after a start.

**Test.** `GrowthLimitTest.StaleFirstPeerDoesNotEndTheCatchUp`.
