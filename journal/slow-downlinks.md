# Every byte and every pause of a slow downlink

## Problem

On separate machines, the nodes with 50 Mbit/s decided t95. They received 1.3 to 1.5 times their need, and their line was idle for a sixth of the time.

Figures are simulated with modelled nodes, and times are mean t95 in ms. "Operators" is `scenarios/machines/operators.toml` on 64 nodes. Seeds below 100 also tuned.

## The account

A [trace](../experiments/downlink_rules/README.md) at 4f79836 classified each byte that such a node received until it had enough symbols. Cells are the
range of three or four blocks, in percent of the symbols that it used. Those are themselves 1.10 times the "needed bytes", because the manifest has more than 3.5 B per
transaction, and the code needs the erasures of its worst column.

| | 32 MB | 130 MB |
| --- | --- | --- |
| A symbol's headers | 5.6 to 6.3 | 5.3 to 5.5 |
| Descriptors, with their packets' headers | 4.2 to 5.2 | 3.2 to 3.4 |
| Duplicates | 5.4 to 13.4 | 0.6 to 3.9 |
| Surplus manifest | 2.8 to 9.3 | 0.8 to 1.2 |
| Surplus body, also of completed segments and for subscribers | 0.1 | 3.0 to 4.1 |
| Samples; announcements | 0.4; 0.2 | 0.8; 0.4 |
| Statuses, with headers | 0.5 | 1.0 |
| Acknowledgements and pings, with headers | 0.6 to 0.7 | 0.4 to 0.5 |
| Total | 124 to 138 | 116 to 121 |

At 130 MB the bytes took 1,790 ms of the line, and the mean node had enough after 2,270. The pauses were the larger loss:

1. **The start.** The first segment fills the line for 110 ms. The second waited for the answers to its offers, so the line dipped from 350 to 450 ms.
2. **The end.** A segment was requested exactly, so each final one waited 200 to 300 ms for the repair of a loss, or for a higher limit after its match. A saturated node
   also replaced a late stripe only 200 ms after its line had emptied.
3. **A throttled parent.** The downlink overflows before the grants act. A sender that lost more than 15% limited that link, and recovered by 5% per round trip, whatever the grant.

At 32 MB the line is full from 300 ms on. Its own queue then made stripes overdue, and both parents sent them. The queue proves the saturation only at about 500 ms.

## Each change alone

Rows have 6 to 16 blocks and a standard error of about 1%, and compare only within themselves.

| Change | Operators | Without | With |
| --- | --- | --- | --- |
| A surplus of 10% for the last 12 MB | 130 MB | 2,497 | 2,417 |
| Relays send it last | | 2,417 | 2,382 |
| For the last 25 MB instead | | 2,669 | 2,641 |
| The first 20 MB follow their offers | | 2,641 | 2,570; a third fewer drops |
| A grant replaces the limit by loss | | 2,320; t100 2,556 | 2,274; 2,379 |
| Each short packet carries the grant | | 2,497 | 2,460 |
| A late stripe is replaced before the line empties | | 2,400; t100 2,744 | 2,384; 2,628 |
| A bottleneck requests exactly its need | | 2,371 | 2,330 |
| Later samples follow two stripes | | 0.8% of the bytes | 0.2% |
| A bottleneck keeps its parents from the start | 32 MB | 841; 1.415 times the need | 822; 1.361 |
| A decoded manifest is requested only for possible subscribers | `field`, 100 nodes | 889; wire ratio 1.454 | 893; 1.425 |

## Together, on fresh seeds

4f79836 against those changes, with the seeds 101 to 103.

| Case | Before | After | Slow nodes' bytes over their need |
| --- | --- | --- | --- |
| Operators, 32 MB | 842 | 821 | 1.444 to 1.398 |
| Operators, 130 MB | 2,485 | 2,288 | **1.331 to 1.352** |
| Operators, 326 MB, 48 nodes, which also wait for the disk | 6,122 | 5,946 | 1.340 to 1.326 |
| `crash`; `withhold`, with 128 MB on 100 nodes | 1,474; 1,558 | 1,390; 1,463 | |
| `capacity`, 1,000 nodes, one block of seed 11 | 3,509; t100 3,979 | 3,428; **4,528** | |

Sixteen processes with those lines at scale 8 and 130 MB took 2,148, 2,117 and 2,106 at 4f79836, and 2,092, 2,069 and 2,039 at 3fdb0b1, which has other changes too (seeds 401 to
403, alternating). Full downlinks received 1.31 to 1.33 times their need before, and 1.27 to 1.29 after.

**What stands in the way.** From 400 ms to the end, the line is now 95 to 100% full, so only fewer bytes can help. Headers, descriptors and control alone make 1.21 times the need.
The surplus at a list's end adds 0.03 at 130 MB, and saves more time than it takes. At 32 MB a slow node receives the manifest 1.6 times, and each rule that cut that delayed the match as much.

## What failed

| Variant | Result |
| --- | --- |
| A bottleneck requests no surplus manifest of a whole block | 868 against 841. The stripes arrive 400 ms apart, and the match has to precede the last body symbols. |
| It requests at most 1.2 times the manifest, or none of it on the stripes that start last | 1% fewer bytes at most, and the same time |
| Its status declines pushes | 2% fewer bytes, and the same time |
| It has a surplus only for the last 12 MB | -0.5 ± 0.5% |
| It requests 92% of a segment's estimate, and the rest after the match | 1% fewer bytes, and the same time |
| Grants that shorten the queue within 200 ms, and refill it within 150 | +2.2 ± 1.6% |
| A saturated node takes parents for 700 ms | -0.3% |
| Every node keeps its parents for 150 ms | `field`: wire ratio 1.454 to 1.382 at the same time, but `withhold` and `crash` are 12 to 15% slower |
| The same for 60 ms, and only without trees | 1.463 to 1.418; withholding peers cost 2.7% more |
| A subscription skips what another peer has pushed | 0.5% fewer bytes |
| A new parent is reported to all peers at once | 1 to 2% fewer bytes |
| Only 40% of the body follows an offer | 5 MB: 5% fewer bytes, and 3.7% slower |

Shorter descriptors were not built. Omitting a signature that the peer already has would save 0.4% of the bytes, or 7 ms at 130 MB.

## Large blocks: late stripes

At 326 MB a bottleneck still received 4 to 5.5% duplicates. Each short dip ended the saturation, and its late stripes then moved. It now leaves them for 2 s, or until the
list is about to end: 1.305 times the need became 1.282, and t95 5,173 became 5,128 (48 nodes, a fast disk, seeds 201 and 202). Skipping the queue's periodic drain after
such a dip gained nothing.

## Small blocks

5 MB without trees, on 300 nodes, cost 3.6 times the required bytes. In percent of the used symbols:

| Item | Share | Cause |
| --- | --- | --- |
| Pushed duplicates | 160 to 215, on 100 nodes | Three to five peers push each early stripe before the first answer |
| Body from parents, after the completion | 70 to 100 | The estimates include the surplus, so every peer looked needy. A holder then sent a quarter of that deficit on each stripe. |
| Surplus manifest | 35 to 40 | |
| Headers and descriptors of all these | 35 to 40 | |

| Variant, seed 1 | t95 | Wire ratio |
| --- | --- | --- |
| 4f79836's rules | 289 | 3.70 |
| No push that would arrive 140; 100; 60 ms after the peer's announcement | 289; 293; 294 | 3.36; 3.21; 3.17 |
| Pushes only on the four shortest links | 303 | 2.97 |
| No regeneration | 294 | 3.29 |
| No surplus | 313 | 2.24 |
| No push | 362 | 3.25 |
| Neither | 397 | 1.91 |

**A ratio of 1.5 therefore costs more than a third of the time.** Without standing trees, a node can avoid a duplicate only by a round trip.

Chosen: no push arrives later than the stream's nominal duration plus 30 ms, pushes reach 1.2 round trips instead of 1.4, and a holder sends at most three quarters of a deficit.

| Seeds 201 to 203, with other changes of the same day | Before | After |
| --- | --- | --- |
| 5 MB, 300 nodes | 322; 3.54 | 324; 2.79 |
| 12 MB, 150 nodes | 366; 1.97 | 369; 1.85 |
| 5 MB, 200 nodes, of which 10% withhold | 335; 3.16 | 342; 2.60 |

Two further savings were withdrawn ([patch](../experiments/downlink_rules/short_streams.patch)). With both, 5 MB cost 2.46. No regeneration for short streams made withholding peers
4 to 11% more harmful. A surplus of 1.5 instead of 2 made three nodes 18 to 26% slower, because the producer's own stripes no longer carried the whole manifest.

## The field

`field.toml` on 200 nodes received 173 to 196% of its used symbols, which is a wire ratio of 1.50.

| Item | Share |
| --- | --- |
| Body after the completion, in flight or for needier subscribers | 28 to 40 |
| Tree messages between the blocks, with their acknowledgements and pings, and probes | 7 to 24 |
| Surplus manifest | 10 to 11 |
| Headers and descriptors | 13 to 14 |
| Duplicates before the completion | 6 to 7 |

A link that carries only short messages now sends no ping behind them, which had doubled those packets. The ratio fell from 1.554 to 1.527 with all of this section's rules
(100 nodes; t95 898 and 904 ± 15). The first row is the price of needs from 1 to 9%: a stripe's relay carries the highest need of its subtree. Without regeneration the
ratio is 0.03 lower, and t95 5% higher.
