# Surplus symbols

A node's CPU time follows its packets. A process of `stand-in-1000` received 3,200 symbols where 2,250 are needed, and the
[earned limits](earned-stripes.md) had raised every `wire_bytes_ratio`. Times are mean simulated t95 in ms, and ratios follow them.
Seeds below 400 were used for tuning. The variants are in [experiments/planner_rules](../experiments/planner_rules/README.md).

## Where they came from

Symbols per node and block at f24ae9d, on 120 nodes:

| Case | Used | Duplicates | Manifest after its decoding | Body after completion | Statuses |
| --- | --- | --- | --- | --- | --- |
| Trees | 1,970 | 29 | 48 | 384 | 128 |
| Offers | 1,973 | 609 | 128 | 435 | 211 |
| 10% withhold | 2,034 | 68 | 291 | 621 | 194 |
| `demo`, 8 nodes | 2,009 | 13 | 80 | 826 | 52 |
| The stand-in's first block | 2,229 | 629 | 24 | 247 | 218 |

1. **The limits did not end the stream; the completion did, a round trip later.** Before the match a stripe's limit was 1.5 to 3
   times its share, and the match precedes the last symbol by less than a round trip.
2. **The stand-in's producers used offers.** Without a history they assumed 5.5% misses, at which 5 MB is flooded.
3. **Overloaded processes switched parents** whenever a neighbour had run more recently.

## Each change alone

| Change | Case | Before | After |
| --- | --- | --- | --- |
| Limits from the estimated deficit and each stripe's position | Trees | 533, 1.12 | 532, 1.08 |
| | 10% withhold | 663, 1.39 | 664, 1.23 |
| | `demo` | 491, 1.35 | 490, 1.20 |
| At most 1.5 equal shares before the match, instead of 2.4 | `demo` | 490, 1.20 | 491, 1.15 |
| A producer without a history assumes 23% for the choice of trees | Stand-in | 596, 1.46 | 548, 1.18 |
| A limit that is far too high is reported at the next tick | Trees | | 0.9% fewer bytes, 4% more statuses |
| Progress every 64 ms instead of 32 (56 chosen) | Trees | | 37% fewer statuses, 0.8% more bytes |
| No peer takes a stripe that is arriving | Trees | 87 duplicates | 34 |
| Failed stripes do not count as being on their way | Half withhold | 1,215, 1.22 | 1,137, 1.27* |
| An overloaded node keeps its parents and slows its ticks | 155 stand-in processes on 5 cores | 477 duplicates | 51 |
| It requests at most 1.5 equal shares of its need | The same: nodes that receive an index from 4,096 on | 27 and 32% | 21 and 17% |
| Trees move for 25 ms instead of 15 with damping | Tree messages per node and block, six blocks | 118 | 100 |
| A load that has changed by one subscription or 10% causes no message | The same | 86 | 75 |

\* The new rate control and the return of the idle uplink's roots are also between these two figures.

## What failed

| Variant | Result |
| --- | --- |
| Exactly the deficit instead of 1.2 times it | 0.04 lower ratio, but 4% slower when the need is underestimated |
| The manifest's limits from its deficit too | 3% slower; as a cap on the earned limit, 8% slower when the producer's peers lie |
| Shares in proportion to each stripe's rate; less for a stripe that starts late | No fewer bytes |
| 50 ms of symbols beyond the deficit | 1.29 instead of 1.14, and no faster. We had suspected the tight limits of a loss that parent switches caused. |
| Tight limits with the old switching rule | `crash` 15% slower, because a lead counts only up to the limit. The parent's silence now adds to it. |
| An overloaded node waits 750 ms for a silent parent | The fork of `scaled-1000-faults` took 1.6 s instead of 1.1 s at 300 ms (one run each), and the stand-in gained nothing consistent |
| Telling a peer only of competitive paths | 7% fewer tree messages; not worth a rule that leaves stale node filters |

## Results on fresh seeds

Seeds from 910001, f24ae9d against c7a76b4, which also has the new packet path and rate control. Times are medians.

| Case | Nodes | Before | After |
| --- | --- | --- | --- |
| `headline` | 1,000 | 525, 1.14 | 526, 1.07 |
| 32 blocks of 99 producers, of which 16 have trees | 100 | 531, 1.49 | 526, 1.37 |
| `withhold` | 1,000 | 630, 1.44 | 624, 1.23 |
| `stand-in-1000` | 500 | 582, 1.27 | 528, 1.19 |
| `demo` | 8 | 488, 1.44 | 483, 1.21 |
| `node-cost` | 12 | 388, 1.23 | 389, 1.12 |
| Loss, jitter, competing TCP and misses of 1 to 9% | 100 | 700 (worst 1,414), 1.53 | 744 (1,030), 1.34 |

With trees switched off, 1,000 nodes took a mean of 627 ms at a ratio of 1.34, against 616 and 1.47 at ced624f (six seeds). A path weight of 3.5
would recover 4 ms of that, but a higher weight costs bytes in trees.

On 155 processes and 5 cores, in three alternating runs (seeds from 920001), per node and block:

| `stand-in-1000` | f24ae9d | c7a76b4 with the old planner | 61aec84 |
| --- | --- | --- | --- |
| Accepted symbols | 2,865 to 3,181 | 2,665 to 2,881 | 2,595 to 2,651 |
| Duplicates | 337 to 400 | 175 to 431 | 67 to 90 |
| Packets | 4,136 to 4,512 | 3,944 to 4,349 | 3,321 to 3,484 |
| CPU ms | 70 to 77 | 42 to 63 | 40 to 44 |
| Worst t95 | 2,815 to 4,320 | 1,840 to 3,568 | 1,603 to 1,766 |
| Worst t95 of `scaled-1000-faults` | 1,171 to 1,280 | 1,068 to 1,204 | 1,089 to 1,322 |

The planner's own functions take 0.66 ms per node and block in a profile of the simulator, instead of 0.85.

About 300 body symbols still follow a node's completion, presumably for subscribers that finish later. Offers keep the
duplicates of their pushes.
