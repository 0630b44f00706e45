# A list's segments as one flow

**Problem.** `capacity.toml` took 4.85 s against a limit of 2.2, and segments lost to one whole stream. Figures are t95 in ms with modelled nodes.

## Where the 2.6 s went

A trace counted each stream's symbols at each node: 200 nodes, seed 1, two blocks. Each row removes causes from the scenario.

| Oracle | First block | Second | Producer's symbols over the need |
| --- | --- | --- | --- |
| None | 4,381 | 4,739 | 2.5, 2.9 |
| Idle cores and a fast disk | 4,508 | 4,532 | |
| No gossip, but uplinks of 14 to 164 Mbit/s | 4,195 | 4,502 | 2.2, 2.2 |
| The same with 89 Mbit/s everywhere | 4,074 | 3,565 | |
| All three | 4,175 | 3,357 | 2.2, 1.7 |

Neither the machine nor the gossip was the cause. The producer's uplink was full for 4 s, and the nodes received 50 Mbit/s of their 89.
A segment that waited behind its predecessor looked stalled. Its nodes changed parents (10 to 17% duplicates) and raised their limits. A limit is the highest
of a subtree, so one node's guess reached the producer, which sent it before the next segment. That segment then waited longer. In addition, the seal's
need of 100% entered the need history, so that the producer encoded one segment whole: 20 times the need.

## Options

| Design | Assessment |
| --- | --- |
| One set of parents for the whole list | A node completes with the slowest of about 80 relays on its 16 paths, so every relay's load has to fit from the start. Not built. |
| An ordered manifest over one body | Not built. Its network schedule is that of the whole stream, which took 4,281 to 4,552, and it decodes after the last symbol. |
| Pull what a peer holds | 4,202 in the model below, against about 3,040 with offers ahead of the symbols |
| **Parents per segment, chosen ahead by one window of offers** | Chosen. A new choice costs no duplicate, and an uplink takes work as fast as it finishes it. |

A model without transport, loss or processing took 3 s per run instead of 100, and chose the weights. It has 300 or 400 nodes and one seed per row, so differences
below 3% are noise. In the last column each uplink is overestimated by 36 Mbit/s, as in a node's first block beside gossip.

| Model | True rates | Overestimated |
| --- | --- | --- |
| Offers by segment, then by path | 3,040 | |
| The same with symbols strictly by segment | 3,145 | |
| Offers by nominal time plus 3.3 times the path | 2,730 | |
| Symbols by nominal time plus 5 times the path | 2,650 | 3,350 |
| Instead by the true height of the subscriber's subtree | 2,637 | |
| A window per segment, by its deadline | 2,971 | |
| A second window for stripes that have arrived | 2,649 | 3,411 |
| No offer while 100 ms of symbols are queued | 3,375 | 3,609 |
| A window that shrinks with a slow uplink, and slow peers last (chosen) | 2,552 | 2,515 |
| Every relay within 150 ms of the root offers three copies beyond its window | 3,311 | 4,851 |
| Only the root does, with four (chosen) | 2,527 | 2,505 |

## Each step in the simulator

"Quiet" is `capacity.toml` with uplinks of 14 to 164 Mbit/s instead of gossip. Each cell is one block, and compares only within its row. A block varies by about 3% under any change.

| Step | Case | Before | After |
| --- | --- | --- | --- |
| One send order, the offer window, equal limits, timeouts by lateness | Quiet, 200 and 150 nodes | 4,195 | 3,076 |
| The producer sends a surplus last | Quiet, 300 nodes, fast disk | 2,986 | **3,123** |
| Other stripes replace a failed root's, and the producer no longer serves every unrouted peer | The same, 250 nodes after | 3,123 | 2,790 |
| | `crash`, `withhold`, 128 MB, 80 nodes | 1,824; 1,806 | 1,655; 1,461 |
| They also replace the rest of a stripe that has stopped | `crash` | 1,459 | 1,426 |
| A later list waits for its competitor | `fork`, 128 MB: first, second | 2,003; 2,015 | 1,346; 1,999 |
| Slow uplinks become leaves, and a window of 300 ms instead of 350 | 100 nodes: first block, second | 3,906; 3,319 | 3,479; 3,163 |
| A root exceeds its window, and slow peers are worse roots | 250 nodes: gossip, quiet | 3,351; 2,884 | 3,394; 2,811 |

The last step has no clear gain in these runs. It removes a stall that one trace showed: a root whose window was full offered two stripes to nobody, and the segment took 700 ms longer.

## What failed

| Attempt | Result |
| --- | --- |
| A new root for each stalled stripe | Its peers already have parents in the dead tree, so the stripe spread by one timeout per hop. |
| Further roots whenever the producer's uplink is idle | The producer's peers became parents with a path of 0 whose symbols came last. |
| The competitor waits while the first block has most of the node's symbols | A pause of 200 ms started it for good. The mean rate since the start is used instead. |
| Skipping old gaps at a change of parent, as a whole stream does | A segment's limits allow for no gap. One node needed 12.6 s. |
| The pacer follows the delivery estimate | 3,877 and 3,374 against 3,906 and 3,319 |
| One burst for the whole list, instead of one per segment | No gain in a second pair of runs, and the producer fell to 47% of its uplink in mid-block. |
| A downlink also counts as saturated while it issues grants | Fewer bytes, but a mean of 5,326 against 5,292 for six blocks of 326 MB on 24 `operators` nodes |
| A lead of 250 ms; later timeouts for late stripes | Within 3% |
| A chain's producer caps its roots at the median need ([patch](../experiments/schedule_rules/backlog_cap.patch)) | `overload/sustained` at 213 MB/s: the 30th block took 3,377 against 3,329, and 4% of the nodes fetched. |

## Result

These runs have 1,000 nodes and the seed 830001, which tuned nothing, and ran once. The new code also has the pool log, receiver grants and shorter framing. "Whole" is the same commit without segments.

| Scenario | Limit | Before | Whole | Now |
| --- | --- | --- | --- | --- |
| `capacity.toml`, three blocks | 2,260 | 5,687, 4,579, 6,004 | Not run; 4,552 and 4,304 before | 3,630, 3,268, 3,387 |
| `targets/256-mb` | 1,818 | 3,352 | 2,557 | 2,483 |
| `targets/crash`, 128 MB | 1,432 | | 2,056 | 1,934 |
| `capacity-faults.toml` on 500 nodes, in their first block | 2,994; 3,016 | | | 3,647; 5,341 |

On 80 nodes with 128 MB and the tuning seed, `withhold` went from 2,404 to 1,501, `withhold-third` from 3,538 to 2,303, `false-claims` from 4,115 to 2,104, and `combined` from
3,441 and 4,700 to 2,990 and 4,026. Two whole blocks took about 2,950 each in `combined`, and the second of a `fork` 1,660 against 2,045, so a later competitor is still slower in segments.

| `capacity.toml`, the median block: half / 90% / all nodes | ms |
| --- | --- |
| Header | 171 / 200 / 239 |
| The last segment's manifest | 3,073 / 3,157 / 3,403 |
| Enough symbols | 3,190 / 3,303 / 3,556 |
| Held | 3,238 / 3,349 / 3,610 |

Until the 90%, receivers computed for 0.48 s per second, and used 60% of their uplinks besides the gossip, 14% of their downlinks and 9% of their disks. Of the last hundred, 88 waited for peers and 12 for the disk.

## What stands in the way

- **Gossip costs 0.5 s.** On 250 nodes, a first block takes 3,377 with it and 2,839 on equal quiet lines. Nodes receive about 60 Mbit/s instead of 77. Slow nodes and the producer
  overfill their routers' queues and lose 15 to 45% of their symbols, and a stripe needs all of its symbols. Limiting the pacer by today's estimate did not help.
- **Start and end.** The rate rises during the first 0.7 s and falls during the last 0.4 s.
- **Surplus and duplicates** are 6% and 5% of the need. A relay carries the highest need of its subtree.
- **The producer** sends 1.1 times the need if its uplink is the bottleneck, and otherwise 1.4 to 1.8 times, because it serves every request with idle uplink. It signs 1.2 to 2.5 times the need
  of a large segment.
- **Uneven misses** all come from the producer, because no holder regenerates a segment. With 1 to 15%, an early version took 4,986 against 6,265 before and a limit of 2,819.
