# 256 MB beside gossip

**Problem.** `capacity.toml` took 3.4 s on 1,000 nodes and 3.7 s on 8,000, against a target of 3.0. Equal lines without gossip took 0.4 s less. A chain of 32 MB blocks
sustained 128 MB/s instead of 160. Figures are t95 in ms with modelled nodes. One block varies by about 3% under any change.

## Causes

A trace recorded each node's queue and rate samples, and each stripe's parent and arrival times.

| Finding | Evidence |
| --- | --- |
| A node had no rate sample for the first 1.3 s | Each segment's announcement started a new burst, which discarded the feedback in flight. That feedback takes 200 to 300 ms, and segments follow every 190. |
| The pacer ignored what the node then learnt | It kept 47% of the capacity, where gossip leaves 28% of the slowest line. |
| Fast uplinks were idle for a fifth of the time | In 60% of that time, all their peers already had parents. |
| **Nodes with a downlink load of 14% counted as saturated** | The rule was a delay of 10 ms on half of the links, which the senders' own queues cause. Such a node takes parents for only 400 ms, so the offers waited 470 ms at the roots and 230 ms at the next hop. |
| Without that error, half of the stripes changed their parents | A stripe that had not started 150 ms after the first had finished counted as stopped. 9% of the symbols were duplicates. |

## Each step

These are means of four blocks on 250 nodes, with seeds 1 and 2, which also tuned the constants.

| Step | Before | After |
| --- | --- | --- |
| Samples survive a segment's start, and the pacer follows a constant flow's remainder (seed 1 only; drops fall from 80,000 to 8,000) | 3,168 | 3,042 |
| Rare stripes and fast peers first, one window duration for all uplinks, roots by uplink instead of its square | 3,091 | 2,980 |
| Saturation means grants | 2,980 | 2,835 |
| A stripe may be 400 ms late (after the [changes for slow downlinks](slow-downlinks.md)) | 2,779 | 2,710 |

`operators.toml` at 33 and 130 MB changed by under 1% with the first and third step, and `targets/tcp` not at all with the first. With the fourth, 128 MB on 80 nodes are within 3% under
`crash` and `withhold`, and **7% slower** under `false-claims` (one block).

On other seeds, these steps gave 2,803 and 2,767 on 1,000 nodes, and a first block took **3,100 on 8,000** instead of 3,671.

## Slow roots

A segment's roots were chosen before it had any status, and so by the idle estimates. In a first block, roots with 15 to 26 Mbit/s kept their stripes although their queues had reached a second.
The figures are first blocks on 250 nodes, whose producers have slow peers.

| Rule, each on top of the previous | Seed 4 | Seed 6 |
| --- | --- | --- |
| Before | 3,182 | 2,935 |
| The uplinks of the latest statuses | 3,103 | 2,885 |
| Half of the peer's queue as a cost | 2,954 | 2,888 |
| The whole queue, uplinks up to twice the median, three forced offers (chosen) | 2,881 | 2,941 |
| Also fewer forced offers by a slow root (not kept) | 2,855 | 2,864 |

Lifting the links' limits while the node drains its own queue gained 15 to 25 ms, which is within the noise, and was not kept.

## The rate

The queue's growth gives the rate that is left: what was sent, less the capacity times the growth. It is exact while the queue is not empty, so draining samples count too.

| Option | Assessment |
| --- | --- |
| A paced train while idle | Not built. It sees 60 ms of the gossip, minutes before the block. |
| A window on the bytes in flight | Not built. It cannot tell a TCP flow's queue from the node's own. |
| Every sample with a queue | A standing queue of another flow confirms any rate, so the rate would spiral down. |
| Only growing queues lower it, and any higher sample raises it | Slow nodes overestimated by 15 to 20%, and kept 50 ms of queue. |
| **Changing queues in both directions; the pacer follows after two samples of growth without loss** | Chosen. The median error is +6%. |

## Offers

A throwaway model without transport takes 0.6 s per run, and chose the weights: 400 nodes, six seeds. It predicted a gain of 180 ms, and the simulator gave 110.

| Model | t95 |
| --- | --- |
| The earlier weights | 2,879 |
| 500 ms instead of 150 for a slow peer | 2,811 |
| And 500 ms for a stripe that all peers have | 2,789 |
| And the same window duration for all uplinks, with two smaller changes | 2,698 |
| A larger window for rare stripes, for short paths, or for stripes that have arrived | 2,980 to 3,230: the other stripes' last peers starve |
| A smaller window at the list's end, from the third row | 2,923 |
| The chosen weights on 3,000 nodes, two seeds | 2,795. No single weight, more pushing or a shorter tick gained over 10 ms. |

In the simulator, windows of 360, 450 and 600 ms were 2, 6 and 10% slower than 280. Starting the timeouts at the sixth whole stripe gained as much as the 400 ms, and cost 8 to 13% under `crash`.

## The start of a list

A trace of 200 nodes at 81dad78 showed that receivers get 96% of the mean uplink from 0.8 s on, but lose 360 ms before, of which the paths explain 170. The producer had announced
seven segments after 250 ms, so parents were chosen before any load was known, and the first segment of 8 MB needed up to 950 ms.

**Wrong guess:** that the idle uplinks needed more offers. A window of 400 ms during the first 0.5 s was 75 ms slower.

Two designs of 32 runs on 250 nodes each set half of 13 switches ([patch](../experiments/schedule_rules/list_start.patch)). The second started from the first's two gains.
Cells are each switch's effect on the mean t95.

| Switch | First, ±8 | Second, ±13 |
| --- | --- | --- |
| A lead of 300 ms instead of 450 (chosen); 200 | -23 | +9 |
| A window of 160 ms for the first 0.5 s (175 chosen); 110 ms; for 0.9 s | -18 | +30; +17 |
| A common stripe's penalty of 700 ms instead of 450; 280 (300 chosen) | +28 | -13 |
| A window of 210 ms throughout | -2 | |
| All nodes request exactly their need, for 1.4% fewer bytes | -3 | -18 |
| Unrequested symbols for no segment; for 40 MB; within 190 ms of the root | +49 | +7; +18 |
| A surplus for the last 12 MB instead of 25; 50 MB | +28 | -6 |
| A final surplus of 4% of the manifest; 3% of the body | +4; +3 | -2 |
| A slow uplink's penalty of 700 ms instead of 450; 300 | +14 | +10 |
| Ticks of 8 ms; lower path weights for symbols, for offers | -7; +2, +8 | +5 |
| Five forced offers of a root | | +21 |

The three chosen changes together, paired with 81dad78 on other seeds:

| Case | Nodes | Blocks | Before | Change |
| --- | --- | --- | --- | --- |
| `capacity` | 600 | 8 | 2,785; worst 2,924 | -57 ± 21; worst 2,824 |
| `targets/128-mb` | 300 | 2 | 1,266 | -29 ± 45 |
| 128 MB under `crash`; `withhold` | 100 | 3 each | 1,764; 1,872 | -50 ± 33; -45 ± 19 |
| 128 MB under `false-claims` | 100 | 6 | 1,914 | +2 ± 24 |
| `operators`, 130 MB | 64 | 6 | 2,244 | **+10 ± 9** |

On 1,000 nodes, with the seeds 870001 to 870004 and f649a7ad as the base, `capacity` went from 2,793 to 2,756, with all eight blocks faster, and `capacity-faults` from 3,085 to 3,058.

Exact requests with a surplus for 50 MB gained 24 ms more in the first row, within its noise. Exact requests alone gave back 20 to 30 ms under `crash` and `withhold`, and were not kept.

## A chain as one sequence

At 0.2 s per block, the producer sent 1.1 times the manifest and 1.3 times the body, and the standing trees needed 0.235 s per block. Such blocks now join a `SegmentSequence`, without a change of the wire.
These runs have 48 nodes and one seed each, and slightly earlier rules for the start.

| Case | Single streams | Series |
| --- | --- | --- |
| The 28th block at 0.2 s | 1,858, and rising by 35 per block | 1,001 |
| The 22nd at 0.18 s (178 MB/s) | 2,038 | 1,054 |
| The 22nd at 0.2 s after a tenth was killed; began to withhold | 2,349; 2,565 | 961; 1,261 |
| The last of a burst of 16 | 3,700 | 3,216 |

**A series adds about 0.3 s to a block.** One that started with a burst's second block made that block take 1,099 instead of 741, and one that started with the third broke the test that no block of a burst of five
follows its parent by more than a single block's time. It starts with the sixth, when the surplus has cost as much, and that block still has the step. A rule by the last interval alone changed the mode whenever the
publish window paused, and took 3,822 for the burst.

Blocks below 256 symbols form no series. In random seed 13024 they gained 2.3 s from one. That run ends 15 s after its last publish call, so a node that was catching up through 2.8 Mbit/s then missed its end.

## A long series and the fair shares

**Problem.** `overload/sustained.toml` (160 MB/s) held a t95 of 1.1 to 1.4 s for 50 to 70 blocks, and then rose to as much as 10.8 s. The rules for slow roots were the suspect.

**Cause.** Traces of four seeds recorded the producer's sends, roots and timeouts. In each, the drift followed a timeout of a correct, fast root with three or four stripes.

1. With eight links, a root of four stripes gets twice its `FairShares` share. Its credit of 4 s therefore ends some seconds into a series.
2. Such a link sends only when no other can, and the producer always has surplus symbols for the other roots. The root got about half of its stripes' rate, and no path limit was active.
3. The producer took the late stripes for withheld, and avoided the root for 4 s. It also sent that root's stripes of the next blocks last, which caused further timeouts.
4. The remaining roots got more stripes and spent their credit sooner, until two had all 16.

The rules for slow roots give fast peers more stripes, and so probably only hasten the first step. The table has the median and the worst t95 of 100 blocks.

| Option | Seed 911 | Seed 912 | Seed 922 |
| --- | --- | --- | --- |
| Before | 1,250; 5,583 | 1,296; 4,560 | 1,495; 9,244 |
| A timeout is revoked once the stripe is confirmed (not kept) | 1,250; 1,758 | 1,309; 2,704 | 1,495; 7,459 |
| **A series' symbols for its roots are not charged** (chosen) | 1,179; 1,359 | 1,081; 1,226 | 1,152; 1,309 |

A peer cannot request this exemption: relays charge their subscribers as before, and so does the producer beyond 11 stripes. Renewing all credits with each block was not built, because it would never restrain a greedy peer.

| Rate | Fresh seeds | Median; worst t95 of 100 blocks |
| --- | --- | --- |
| 128 MB/s | 934, 936 | 662; 759 and **1,718; 5,039** |
| 145 MB/s | 933, 935 | 903; 1,097 and 943; 1,075 |
| 160 MB/s | 931, 932 | 1,069; 1,313 and 1,010; 1,271 |

All these runs have 48 nodes and no faults. Before the change, 145 MB/s had worst blocks of 1,544 and 1,577 (seeds 921 and 922), and a burst of 100 took 22.9 s (seed 913, not repeated).

## What stands in the way

- **128 MB/s was not always sustained.** With seed 936, no series started, until [a late stream also started one](series-start.md).
- **A false timeout of a root** lasted 4 s, and is [now revoked](series-start.md). The segments of one list are still charged to their roots.
- **A later competitor** takes 4,945 beside a first block of 3,028 (`capacity-faults.toml`, 250 nodes, seed 914), because it requests nothing until that block has arrived.
- **Uneven misses** of a segmented block still all come from the producer.
- **The producer** needs 2.0 s for the first copy, and the last segment 0.6 s more on 2,000 nodes. Uplinks reach 90% only after a second.
