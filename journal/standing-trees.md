# Standing trees

## Problem

Version 0.2.0 built each block's trees with offers, during the transfer. That cost a round trip on many
hops, and a fifth of the bytes were duplicates. A network model with synchronous rounds and no liars had
shown 81 ms of gain for trees built in advance. Idle traffic, asynchronous convergence and lies were open.

All figures are simulated at scale 1, as mean t95 in ms. Unless stated they are for 500 nodes, seeds 1 to
4 and two blocks each; these seeds were used for tuning. The first block comes 2 s after the links are up.

## Decisions

- **A Bloom filter instead of a path vector.** It takes 4 B per stripe instead of about 14. Wrong guess:
  that a false positive only excludes one candidate. Near a root all candidates share their ancestors, and
  one of 40 nodes in a test lost a stripe for good. A filter now blocks for at most 12 rounds.
- **Trees are only the initial state of a stream.** Path latencies cannot be authenticated without timed
  probes down every tree, which we did not build. A false latency instead makes the stripe overdue early,
  and the node returns to offers.
- **The producer decides per block**, in the signed announcement, because a mixture of both modes would
  wait for parents that never push.

## Each change alone

| Change | t95 | `wire_bytes_ratio` |
| --- | --- | --- |
| Offers, 790 kB manifest | 640 | 1.71 |
| Trees | 559 | 1.34 |
| Trees, manifest redundancy 1.04 instead of 1.2 | 552 | 1.39 |
| Trees, no runs of symbols (400 µs) | 556 | 1.34 |
| Trees, 10% of moves per round instead of 25% | 554 | 1.32 |
| Trees, rounds of 40 / 140 ms instead of 80 | 576 / 564 | 1.38 / 1.36 |
| Trees, price of 12 / 50 ms instead of 25 | 565 / 591 | 1.27 / 1.50 |
| Trees, price capped at 150 ms instead of 400 | 554 | 1.31 |
| Trees, half the hysteresis | 576 | 1.38 |
| Trees, overdue after 100 ms instead of 40 | 555 | 1.35 |
| Trees, far subscribers first | 584 | 1.31 |
| **Tuned trees, ID sample and smaller manifest** | **519** | **1.09** |
| The same without the sample | 516 | 1.23 |
| The same, need estimate × 1.1 / 1.6 instead of 1.3 (1.5 chosen) | 534 / 516 | 1.03 / 1.17 |
| The same, manifest redundancy 1.2 instead of 1.05 | 528 | 1.10 |

We expected faster rounds and lower hysteresis to help the first block. Both hurt, presumably because a
load report is a round trip old, so neighbours overshoot together.

The sample buys bytes, not time, at a steady miss rate. At 5% misses its standard error is a quarter of the
need, so a node keeps its history unless the sample contradicts it.

## Other blocks

200 nodes, seeds 1 and 2.

| Block | 0.2.0 | Offers | Trees |
| --- | --- | --- | --- |
| 1 MB | 247 | 209 | not used |
| 4 MB | 329 | 291 | 302, so not used |
| 10 MB | 427 | 382 | 326 |
| 0 / 1 / 30% misses | | 440 / 489 / 1,371 | 400 / 413 / 1,311 |
| 8 / 100 transactions | | 1,060 / 528 | 997 / 486 |

## Fault found

One 10 MB block took 598 ms. After the previous block had ended, its producer had charged stalls to most
roots and moved their stripes, and the paths through the old roots were still disappearing. Stalls now
count only during a transfer, and a producer that moves more than three roots uses offers for 8 s.

## Overload and competing blocks

Five competing blocks on 50 Mbit/s links each arrived below the rate at which a node starts to fetch, so
70% of the nodes fetched too. Counting the rates together left 0.3%, and took the worst t95 from 3,715 to
3,492 ms (100 nodes, scale 8). A node whose timers are late also postpones fetches and retries.

The 8 ms tick remains while a block is incomplete. The switching rule weighs the idle time against every
peer's lead, so it has no single deadline.

## Tests whose workload changed

Two tests relied on a node without a history requesting the whole body, which ended when blocks of their
size got a sample. The test of draft priority now has a larger block, so that it still observes 500 symbols.
The holder in the test of regeneration lacks 20% of the block instead of all: such an outlier fetches, and
that harness has no fetch.

## Result on fresh seeds

With 8,000 nodes and seeds 52001 to 52010, 20 blocks had a median t95 of 584 ms, a worst of 772 ms and a
byte ratio of 1.11. The median misses the target of 550 ms.

Three structurally different changes went into that figure: trees, a smaller manifest and early writes. With
3,000 nodes, the median node has the announcement after about 205 ms, of which the upload and hash take 31,
its last symbol 270 ms later, and the block on disk after 11 more; t95 follows 35 ms later. The 270 ms are
the transfer itself and the detour through the producer's far peers, which must carry stripes because the
near ones lack the uplink. No parameter that we tried shortened them by more than 3 ms.

At scale 16 the byte ratio of 1,000 processes rose from 1.44 to 1.64. The sample and the tree updates do not
shrink with the scale, which presumably explains it.

## More producers than trees

In `field.toml`, the exchange never stopped: each node ran 12 rounds per second, and sent about 100 kB per block. Each block built trees for a producer that had just had its turn, and its debts
rerouted the other 15, of which the next block used one with a probability of 3%. Now a producer displaces another only with a notice or a second block within 32 heights, and only such trees are rerouted.

On 100 modelled nodes, over 16 blocks of fresh seeds, `wire_bytes_ratio` fell from 1.53 to 1.50, and t95 was unchanged (888 and 885 ms). The cost is that one of many producers gets trees a block later.

A notice of 1.8 s gained nothing, before or after, if blocks were only 2.5 s apart (880 and 885 ms). The likely cause is that each stream stops the rounds for a second.
