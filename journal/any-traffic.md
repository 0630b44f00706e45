# Blocks without notice, small blocks and competitors

## Problem

`field.toml` took 1.05 s against a target of 0.8, and a search of random conditions had a median t95 of 1.85 times the limit.

Figures are mean t95 in ms with modelled nodes, and compare only within a table. Seeds below 100 also tuned. "Field" has 100 nodes, 12 blocks and a fast
disk, so that the save hides nothing; "operators" is `machines/operators.toml` in the same way. Their standard error is 0.5 to 1%. "Small" is 22 conditions
of the search with blocks of 1 to 13 MB, on 50 to 70 nodes.

## Where the time goes

A trace recorded each stripe's first symbol. These are two field blocks, in ms from the producer's first symbol, as means over the nodes.

| | Header | First symbol of stripes 1, 5, 9, 13, 16 | Manifest | Matched | Enough: mean, last tenth |
| --- | --- | --- | --- | --- | --- |
| Offers, 114 Mbit/s | 140 | 152, 227, 301, 425, 589 | 426 | 514 | 598, 772 |
| Trees, 99 Mbit/s | 123 | 137, 197, 249, 289, 341 | 372 | 459 | 614, 731 |

The last tenth need 2,100 to 2,400 body symbols against a mean of 1,460, and about half of them have a symmetric line below 75 Mbit/s that is full from 300 ms
on. Their time is the stripes' mean delay, plus their need at the lower of the producer's rate and their downlink, plus 130 ms of processing at both ends. Symbols
wait 5 to 25 ms in a relay's queue. The manifest is late, but the last nodes have it 250 ms before they have enough symbols.

A small block is different: its links are idle, and it waits for the 11 of 16 stripes that its limits require, and for the answers to offers.

## Each change alone

| Change | Case | Without | With |
| --- | --- | --- | --- |
| An empty draft gives notice, 3 s ahead | Field, 300 nodes, 10 blocks | 955; wire ratio 1.52 | 889; 1.43 |
| A later competitor's match waits for the first block | Nine conditions with 3 to 8 competitors; the worst t95 / limit | 1,274; 4.32 | 1,015; 2.80 |
| A late competitor does not overtake a matched block | Eight conditions with offsets of 50 to 213 ms; the same | 713; 9.00 | 626; 5.86 |
| A short stream fills its round trip with surplus, and uses trees | Small, with wider constants than those chosen | 471; 2.00 | 434; 2.21 |
| | 5 MB on 1,000 nodes without trees | 396; 1.84 | 343; 3.00 |
| The same without the longer range of unrequested symbols | | | 364; 2.77 |
| The same with a range of 280 ms instead of 185 | | | 346; 4.01 |
| | The same, a third withhold; one block | 616; 2.04 | 567; 3.77 |
| Trees for streams from 3.5 ms instead of 35, alone | Small | 484; 2.05 | 477; 1.87 |

**The surplus trades bytes for time, against the target for `wire_bytes_ratio`.** It stays, because it is at most one round trip of an idle uplink, and ends as soon as
the producer's next block waits. Filling 1.5 round trips made 32 MB blocks 1 to 2% slower. A factor of 3 gained 0.7% more for 5% more bytes.

**Competitors.** The order of blocks assumed that a later manifest also arrives later. It does not: the links are idle for the first round trips, so the second and third
blocks were matched before the first was complete, and needed the common transactions again. Waiting without the order's bound in time gained 1% more, and would let
a faulty producer delay the others. Matching a second time would cost each competitor 87 ms on a busy machine.

The worst case of a search then had the opposite cause. A block with a lower hash came 200 ms or more after one that was matched and half received, and took its links. The next did the
same, so three blocks were sent in full. Nodes may now disagree on the order if the offset is about the time until the match, but each still needs only one block in full.

**The notice** of a node that has the producer's key is the beacon of version 0.5.0, so it also crosses old links. Only a ledger's signature needs the new form.

## Results on fresh seeds

Seeds start at 660001. "Before" is dfcd0ae, so the differences include the other changes since then, such as the grants and the pool log.

| Case | Before | After |
| --- | --- | --- |
| Search, 110 conditions on up to 100 nodes, 590 blocks: median and worst t95 / limit | | 1.67, 7.2; 151 blocks above 2 |
| Its medians with at least 5% empty pools; else with competitors; else | | 2.02; 1.73; 1.59 |
| Its first 28 conditions | 1.91, 5.0 | 1.71, 4.2 |
| `field.toml`, 1,000 nodes, four blocks 5 s apart: median, worst, wire ratio | | 945, 973, 1.54 |
| The same with 3 s of notice | | 861, 883, 1.45 |
| `combined`, 1,000 nodes, both competitors | 1,128, 843 | 1,064, 833 |

The rule for late competitors came from seed 660084 of that search, which fell from 9.0 to 5.9. The worst remaining blocks are late competitors, whose limit is as low as 130 ms (seeds 660050 and 660084),
a 61 MB block beside a partition (660108), and seven competitors that wait for the disk (660016).

Processes confirmed little, because the host was overloaded. On 20 of them at scale 8, in three alternating runs, single 4 MB blocks took a mean of 503 ms before and 477 after, and five competitors
657, 721 and 849 before and 733, 918 and 699 after. On 24 at scale 4, where nodes waited for a core ten times as long as they ran, single blocks were 15% slower and competitors 18% slower. A postponed match
may be a cause there. Those runs preceded the rule for late competitors.

## What failed

| Variant | Field | Small |
| --- | --- | --- |
| Oracle: relays request the neediest node's limit from the start | +1.1%, with 6% more bytes | |
| Twice the offer budget | +1.4%; operators +4% | 0% |
| Statuses without waiting for a tick | -0.2% | -1.2%, with 4% fewer bytes but more statuses |
| Unrequested symbols on every path | +10%; operators +19% | |
| Offers ranked by 1.5 round trips of the link instead of half of one | +1.2% | |
| A stripe moves before its first symbol, to a nearer peer that has it | +0.5% | -0.8% |
| Roots chosen by the whole round trip | +1.1% | -0.8% |
| The manifest's redundancy as 10 ms of the stream | +0.3%; operators -1.1% | -0.5% |
| The producer extends the manifest only after a stall | +1.0% | +0.3% |
| A needy node requests no surplus manifest, and a first block trusts the sample | +0.7% | |
| Holders push high positions to needy peers whose parent they are not | +0.2% | +1.5%, with 16% more bytes |
| A producer sends its own block before it relays a preceding one | | -0.4%; competitors +2% |
| A later competitor assumes 40% of the usual need instead of 15% | | -0.2% |

We had guessed that limits throttle the needy nodes, because they receive at half of a fast producer's rate. The oracle refuted that.

Trees that do not depend on the producer were not built. Such a tree's path passes its centre, which doubles the 150 ms of a shortest path, whereas offers add only 80 ms to
the mean stripe. Trees for all of 500 producers would need 30 times the idle traffic of 16.

## A second match, and standing queues

Figures are geometric means of t95 / limit, over conditions of the search with seeds below 100. [pool-fetch.md](pool-fetch.md) covers empty pools.

**Competitors.** The worst ones had been matched before the first block was complete: its header had come later, or the bound on the wait had passed. Such a node
needed the common transactions again, and the fetch found that out only after three or more round trips. It now matches once more when the first competitor is complete.

| Conditions | Before | With the second match, and one competitor at a time from the pools |
| --- | --- | --- |
| Seeds 76, 84 and 27, with wide ranges of misses: mean; worst block | 2.15, 1.67, 1.72; 3.9, 2.8, 2.1 | 1.86, 1.25, 1.45; 2.2, 1.8, 1.8 |
| Six with few or even misses | | Within 3% |

"Before" also lacks the fetch from pools, which alone gave 2.54 and 1.57 for the first two.

The postponed match stays. Without it, eight conditions took 1.746 instead of 1.741, with 4% more bytes. It does not slow starved processes either: 24 of them on four cores, with
five competitors, had a mean t95 of 564, 514 and 558 ms with it, and 558, 526 and 577 ms without.

**Standing queues.** We had blamed the stripes that pass a node with a TCP flow. The last nodes were those nodes themselves: symbols reach them at once, but their subscriptions wait in their own queue.
A relay now pushes every stripe to such a peer until it answers, on idle uplink.

| Case | Neither | Pushes | Pushes, and roots avoid queues |
| --- | --- | --- | --- |
| Nine conditions with TCP flows; wire ratio | 1.90; 2.19 | 1.83; 2.49 | 1.81; 2.47 |
| Field, 120 nodes, two seeds of ten blocks: mean t95 | 903, 867 | 868, 860 | |
| Field, 1,000 nodes, four blocks, fresh seed; wire ratio | 1,030; 1.55 | | 1,022; 1.59 |
| A third withhold, 300 nodes with TCP flows, fresh seed | 1,131 | | 1,097 |

The last three rows also pushed after another stream had had the links. That raised the worst block on slow symmetric lines from 2.5 to 2.9, and was removed.

| Without gain | t95 / limit, against 1.74 |
| --- | --- |
| A later competitor assumes 3% or 50% of the usual need | 1.79, 1.79 |
| It requests little manifest redundancy | 1.74 |
| It is not pushed; its producer adds no roots | 1.82; 1.74 |
| It has a quarter of the offer budget (other conditions, against 1.74) | 1.77 |

**The search.** On the 100 tuning conditions, the median fell from 1.81 to 1.72, and the blocks above 2 from 212 to 167 of 612; with empty pools, from 2.32 to 2.09. That includes the other changes
of the period. [500 fresh conditions](../docs/performance.md#random-conditions) gave 1.69, before dense chains were sent as one sequence.
In seed 771066, one node held no further block for 300 s. The simulator was at fault: a thread that waited for a scheduler tick was postponed again whenever a window ended exactly at that tick.

**The limit** follows its definition, but small blocks and late competitors cannot reach it. It lets every byte take the shortest path, although the producer's uplink sends each byte to only one root.
It charges nothing for an answer, the disk or a busy core, and lets pools supply a miss without a round trip. It also divides the common misses among all competitors, even if the first is complete before the second starts.

## The worst cases of the search

A regression over 130 conditions gives a base of 1.51 times the limit. Empty pools multiply that by 1.21, widely uneven misses by 1.14, loss by 1.12, competitors by 1.10 and slow machines by 1.07. No single case therefore decides the median, and none of these attempts was kept.

**A later list starts earlier** ([patch](../experiments/schedule_rules/early_competitor.patch)). It requests symbols once the first list is about to end, and only its match waits. These are the two competitors of `capacity-faults.toml` on 60 nodes, without the kill.

| Lead | None | 0.4 s | 0.8 s | From the first list's last announcement |
| --- | --- | --- | --- | --- |
| First, second | 2,549, 4,462 | 2,621, 4,329 | 2,746, 4,262 | 2,745, 4,382 |

The second list's manifests arrived 0.35 s sooner, but its matches still ended after 4.0 s. A node computes for 0.62 s per second there, and waits for a core twice as long, so processing probably bounds the 1.5 s after the first block.
In seed 771043, seven lists follow each other within 1.2 s over uplinks that TCP flows halve. Each needs its own manifest, and the limit of the last is 353 ms.

**A small stream carries an empty pool's whole body,** if a typical uplink sends it in 200 ms. Seed 771126 fell from 3.98 to 3.07. Over it and 15 other such conditions, the mean fell only from 2.16 to 2.13, for 6% more bytes, and any peer could claim that need.
In that seed an empty pool receives its first transaction after 250 to 390 ms, and its last after 600 to 940. Each request and each retransmission waits in a TCP queue, and the limit counts one such path.

**Uneven misses of segments** have two causes, and both need a fetch or a regeneration of single segments, which is not built.

| Seed | Conditions | t95 / limit | Cause |
| --- | --- | --- | --- |
| 77 | 62 MB, 3 to 10% misses that few pools share, producers with 20 Mbit/s | 4.5 | The producer's uplink is full throughout with the highest need. The limit takes nine tenths of that from pools. |
| 90 | 44 MB, 0 to 63% misses | 3.7 | The producer encodes at most three times its peers' median need. The neediest nodes stop a few percent short at 1.9 s, wait 0.75 s, and fetch those segments without their symbols. |

## Pushes past a queue

At 81dad78, a field node received about 3,200 symbols and used 1,950. A trace on 200 nodes gave the rest: 680 body symbols after the completion, 390 manifest symbols after the decoding, and 180 earlier
duplicates. 490 per node were pushed on links with a queue, and single nodes behind a TCP flow received 4,000 duplicates, because their completion waits in that queue too.

Cells are the paired changes of the mean t95 and of the wire ratio, with blocks 2 s apart. The variants are in a [patch](../experiments/schedule_rules/list_start.patch).

| Variant | Field, 150 nodes, 30 blocks: 837; 1.50 | Field, 300 nodes, 40 blocks: 921; 1.51 | Its 5 MB, 150 nodes, 24 blocks: 371; 4.05 | `tcp`, 60 nodes, 16 blocks: 983; 1.53 |
| --- | --- | --- | --- | --- |
| No push on a link with a grant | +4 ± 5; 0.00 | | | |
| No push past a queue | +19 ± 11; -0.06 | | | |
| Only the four nearest stripes | +13 ± 9; -0.04 | | | |
| Only past a queue from before the stream | +3 ± 4; 0.00 | | | |
| Only past half a round trip of queue | | +12 ± 6; -0.03 | | |
| Only for the nominal duration | | +2 ± 6; -0.02 | +8 ± 2; -0.71 | +16 ± 11; -0.03 |
| **For 30 ms more** (chosen) | | | **+4 ± 2**; -0.71 | +4 ± 12; -0.03 |

On 1,000 nodes, six field blocks changed by -1 ± 3 and -0.01. With round trips of 10 to 60 ms, 5 MB changed by +2 ± 3 and -0.37. Both small cases also lost 99% of their downlink drops. A grant comes too late: it needs the queue that the pushes cause.

A design of 32 runs on 130 nodes found no gain above its error of 3 ms in any of these: needy peers first, a smaller share for holders, a manifest redundancy of 1.25, a slower
manifest extension, a path weight of 4, three quarters of the offer budget, and rare stripes first.

The last twentieth of the field's nodes need 7 to 9% of the body. Those with 50 Mbit/s have a full line from about 400 ms on, and finish after 850 to 1,050 ms. The slowest blocks that were traced had
a producer with a low rate or a late header. On 120 nodes, 6 of 43 nodes beside a TCP flow took it for constant traffic within six blocks, and then paced at as little as half of their estimate.
Disabling that estimate gained 2 ± 3 ms in the field and 13 ± 10 in `tcp`, so it was left alone. One producer, in a run with blocks 2 s apart, sent at 25 Mbit/s instead of 60, and its block took 1,413 ms instead of 1,030.

## Links, shapes and bytes against version 0.5.0

`tools/measure_targets.py` ran both versions on 200 modelled nodes, with the same seeds from 880001. The new one is 79114901. Cells are the median and the worst value.

| Row | 0.5.0 | Now | Target |
| --- | --- | --- | --- |
| `flood`, t95 over its reference | 1.08; 1.35 | **1.14; 1.39** | 1.5 |
| `jitter`; `ordered-jitter`; `token-bucket`: the worst | 0.97; 1.09; 1.00 | 0.90; 1.11; 0.99 | 1.15 |
| `tcp` | 2.67; 2.89 | 2.64; 2.71 | 2.2: missed |
| `block-shapes`, the worst t95 over the floor | 4.26 | 2.41 | 1.8: missed |
| Wire ratio, 32 MB with trees; without | 1.04; not run | 1.03; 1.13 | 1.5 |
| 12 MB with trees; without | 1.26; not run | **1.54**; 1.83 | Missed |
| 5 MB with trees; without | 1.89; not run | **2.85**; 3.02 | Missed |
| 1 MB with 30% misses; 100% | 3.6; 1.83 | 2.1; 1.34 | Missed; met |
| 32 MB of 8 transactions with 5% misses; of 100 | 2.61; 1.67 | **3.49; 1.82** | Missed |
| `jitter`; `ordered-jitter`; `tcp` | 1.63; 1.79; 1.70 | 1.64; 1.66; **1.95** | Missed |

- **Short streams buy time with bytes.** With trees, 5 MB take 295 ms instead of 323, and 12 MB 370 instead of 385. [A ratio of 1.5](slow-downlinks.md#small-blocks) at 5 MB costs over a third of the time.
- **`tcp`** takes 1.64 times its limit, so the target would need 1.37 times the limit, which the same network reaches only without the flows. Every hop has a standing queue, and every answer waits in one.
- **`block-shapes`** exceeds 1.8 in 5 of 72 blocks, all of 32 MB in 8 or 100 transactions. Three have 8 transactions and 5% misses, so a node needs either nothing or at least 4 MB. They were not traced.

## What stands in the way

- **The field** cannot gain more than the 7% of a notice from better parents. A slow producer has to send the smallest need of any node before a holder exists, whereas
  the limit lets pools supply everything but the common misses.
- **An empty pool started late.** In one condition its peers had the header after 139 ms, the match after 336 and the block after 589. Its fetch then ran near its downlink's rate,
  and ended after 1,075 ms, against a limit of 430 that assumes a start with the header. It now [starts at their match](pool-fetch.md).
- **A TCP flow's standing queue** delays every stripe that passes its node, by up to ten times the round trips of a regional network. The limit's shortest paths avoid such nodes.
- **The manifest** is shorter only for [sorted blocks](sorted-blocks.md).
