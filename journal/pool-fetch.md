# Empty pools use their peers' pools

## Problem

In the search of random conditions, blocks with at least 5% empty pools had a median t95 of 2.3 times the limit. Such a node waited for the manifest,
its match and a peer's save, and then for a round trip, so its first byte arrived after half of the network was complete.

## Decision

The node requests whole chunks as soon as the sample shows that its pool is useless. The requests wait at the peers, which answer from their match, before
they have verified anything. What they lack is about their own need, so the symbols that the node relays anyway complete the block. [The protocol](../docs/protocol-fetch.md#fetching-from-pools)
has the rules. An [earlier attempt](scheduler.md) asked three peers after both matches, for every node, and gained nothing for empty pools.

Coded symbols from holders were not built. They exist only once a peer has the block, the producer would have to encode and sign the whole body, and the node would have to decode all of it.

## Measurements

Geometric means of t95 / limit over ten conditions of the search with empty pools (seeds below 100, 50 to 60 modelled nodes, 59 blocks).

| Variant | t95 / limit | Wire ratio |
| --- | --- | --- |
| Before | 2.51 | 1.69 |
| Only the stream's outliers (2.5 times the median of the statuses) | 2.30 | 1.72 |
| From twice the peers' need, without the margin of their estimates; a holder's announcement ends the wait instead of cancelling | 2.21 | 1.69 |
| The same, and the stream carries only the median need | 2.23 | 1.66 |
| That, and the misses of the pools are left to the symbols | 2.18 | 1.66 |
| That, and the node never returns to the stream's limits | 2.20 | 1.65 |

The chosen variant leaves the misses to the symbols, and the stream's limits as they were.

On 20 processes at scale 8, with two empty pools and 16 MB blocks, three alternating runs had a mean t95 of 753, 1,054 and 823 ms without the pools, and 648, 1,034 and 684 ms with them.
With a third of 100 nodes withholding it was 1,600 and 1,556 ms, and with a tenth of 40 corrupting data 1,888 and 1,813 ms.

Two further changes concern the ordinary fetch:

| Change | Case | Without | With |
| --- | --- | --- | --- |
| A segment that cannot complete ends the 750 ms of grace of its list | 64 MB, a tenth of 60 pools empty; limit 1,524 ms | 3,170 ms | 2,330 ms |
| Competitors take turns of a whole block instead of one request | Four conditions with empty pools and competitors; t95 / limit | 2.14 | 2.04 |

The first figure also includes that period's changes to the segments.

## What failed

| Variant | Result |
| --- | --- |
| Pools for every need above 1.3 times the median; 15 conditions with uneven misses | 1.87 to 1.86, with 12% more bytes |
| Pools for every node if the producer is slower than 0.7 times the median uplink; 10 conditions | One gained 16%, the others nothing |
| Pools if the need above the median takes more than a round trip | The same |
| Each retransmitted fragment sent twice; three lossy conditions | 2.50 to 2.43 |

The cause of the first three is the check of the short IDs. Beyond about 6% misses, a match is final only once its check symbols have arrived, which is about half way through the body. Until then
a node neither knows its misses nor can serve its matches. A model without that check took the two conditions with the slowest producers from 2.47 and 3.04 to 2.08 and 2.23, and left eight others within 4%.

## What stands in the way

- **The peers' uplinks.** The limit spreads the load over all uplinks, but an empty pool has ten peers, which also carry the stream and serve other empty pools. In the
  worst conditions, each link delivered 10 to 40 Mbit/s to a downlink that was half idle.
- **A half-filled pool** needs more check symbols than the stream carries, so it waits for the ordinary fetch and its round trip for short IDs. That includes an empty pool after the first
  competitor. The transactions without any candidate are certainly missing, and could be requested at once.
- **Segments** use no pools, so an empty pool starts when its peers have the block.
