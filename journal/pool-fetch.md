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

## What failed

| Variant | Result |
| --- | --- |
| Pools for every need above 1.3 times the median; 15 conditions with uneven misses | 1.87 to 1.86, with 12% more bytes |
| Pools for every node if the producer is slower than 0.7 times the median uplink; 10 conditions | One gained 16%, the others nothing |
| Pools if the need above the median takes more than a round trip | The same |

The cause is the check of the short IDs. Beyond about 6% misses, a match is final only once its check symbols have arrived, which is about half way through the body. Until then
a node neither knows its misses nor can serve its matches.
