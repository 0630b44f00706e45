# The network schedule

## Problem

On 96 separate machines, the nodes with 50 Mbit/s decided t95, and received 1.56 to 1.66 times their needed bytes. Concurrent blocks
all finished as late as the last one, and all symbols had to come from the producer.

Figures are means of t95 in ms with modelled nodes, three to five seeds each, and compare only within a row, because the simulator's
costs changed meanwhile. Seeds below 100 also tuned the constants. "Symmetric" is 96 nodes with 50 to 200 Mbit/s, 1% loss, ordered
jitter and slow processors, without trees.

## Where the bytes went

A trace counted what a 50 Mbit/s node receives until it has enough, over its needed symbols. Framing and coding add 13% to that.

| Symmetric | Total | Duplicates | Surplus manifest | Descriptors | Acknowledgements, statuses |
| --- | --- | --- | --- | --- | --- |
| 33 MB, 0.5.0 | 1.44 | 0.29 | 0.07 | 0.04 | 0.04 |
| 33 MB, with early offers | 1.21 | 0.06 | 0.07 | 0.04 | 0.03 |
| 128 MB, 0.5.0 | 1.31 | 0.19 | 0.05 | 0.03 | 0.04 |
| 128 MB, with early offers and kept parents | 1.14 | 0.03 | 0.05 | 0.03 | 0.03 |

Surplus body symbols were 0 in all rows. Earlier simulations had missed the waste because every producer had trees, with which the
total is 1.15. Without trees, the duplicates are unrequested symbols in a short stream, and parent switches in a long one.

## Each change alone

| Change | Case | Without | With |
| --- | --- | --- | --- |
| Holders regenerate symbols | `field`, 100 nodes | 1,177 | 1,153, with 6% more CPU |
| | Symmetric, 128 MB, even misses | 2,802 | 2,844 |
| No reduction while a link's queue drains | Symmetric, 128 MB | 3,121 | 2,893 |
| A saturated downlink keeps its parents | The same | 3,126; 68 switches | 2,844; 5 |
| Offers precede their symbols, and only short paths push | Symmetric, 33 MB | 951 | 909 |
| | `field`, 100 nodes | 1,113; 1.55 times the bytes | 1,153; 1.40 |
| | A third withholds, no trees | 802 | 833 to 860 |
| One order | Five competitors, real pools: first, last | 2,959, 3,125 | 907, 1,902 |
| | `combined`, `fork`, `flood` (seeds from 701) | 903, 638, 539 | 887, 584, 539 |
| No surplus before a successor | The last of seven 26 MB blocks beside gossip | 3,076 | 2,608 |
| A block starts at the rate that gossip left | The same; an oracle gives 2,216 | 2,535 | 2,296 |
| Manifest redundancy of 1.5 instead of 1.2 (1.4 chosen) | `operators`, 33 MB; `field` is unchanged | 991; 1.42 | 951; 1.49 |
| The manifest precedes the body at relays | The same | 1,003 | 989 |
| Roots by uplink without trees | `capacity`, 64 nodes | 4,272 | 3,984 |
| Parents that send an earlier stream are kept | `operators`, 130 MB in segments | 3,216; 1.52 | 2,983; 1.44 |

On 24 processes (6 cores, scale 8, symmetric lines, 1% loss, trees, seeds 801 to 803, alternating with 0.5.0 under its testnet):

| | 0.5.0 | Now |
| --- | --- | --- |
| A single block | 507 to 589 | 487 to 573 |
| The first of four competitors | 1,176, 1,972, 1,508 | 587, 1,003, 1,277 |
| The last | 1,885, 2,417, 2,484 | 1,134, 1,564, 1,647 |
| `wire_bytes_ratio` | 1.64, 1.79, 1.66 | 1.23, 1.35, 1.38 |

With all changes, on 100 simulated nodes and seeds 701 to 703, `headline`, `withhold`, `withhold-third`, `false-claims`, `flood`, `crash`,
`corrupt` and `combined` are within 1.1% of the earlier stream. On 96 nodes and seeds 911 to 913, `field` takes 991 (limit 576, `wire_bytes_ratio`
1.59) and `operators` 973 (limit 589, 1.43 times the needed bytes on a full downlink).

## Choices

- **The order** by block ID could be ground, and a fixed share for the others confined them to a sixteenth. A hash of height and key
  cannot be chosen, and a bound in time costs a producer about what equal shares would.
- **Saturation** was first detected by the receive rate against its peak. The inbound one-way delay was as good (-1 ± 1%), and a late
  network thread does not distort it.
- **A link's back-off** with faster growth alone left a queue of 55 ms. Returning to 90% of the rate that caused the queue gives 31 ms
  and the whole downlink, and is 2% slower for a block.
- **The rate beside gossip** applies from the next block. Applying it only within the block gained 0 to 2%.

## What failed

| Variant | Result |
| --- | --- |
| Descriptors twice on lossy links | 0.0 ± 1.0% in `field`, 0.1 ± 0.4% when symmetric; 2.5% more bytes |
| No push at all | 19% slower; with early offers, 2.5% |
| The manifest pushed on every path | 2 to 4% faster, for 6 to 10% more bytes |
| Offers and subscriptions between ticks | -1.5 to +1.2% |
| No surplus before any producer's stream | `combined` 21% slower |
| No surplus on a saturated downlink | 14% slower, because the manifest waits for its last stripe |
| A waiting stream copies its predecessor's parents | 0 ± 1%. The slow roots were the cause. |
| Smaller offer budgets for slow nodes, a cap per parent, prompt refusals | Within 2% |
| Gentler limits for links with little to send | t95 unchanged, t50 5% slower |
| No push and a later switch after waiting | 1.7 ± 0.9% faster, but `ServeBlocksInImmediateSuccession` fell back to the fetch |
| No reset of the probe's back-off with fewer than three links | A download from eight single-link holders through a 1 s queue still has a median RTT of 434 ms, against 440. |
| Equal ranks served link by link | A yielding draft part starved one peer until its retries ranked it last. |

## What stands in the way

- **A slow downlink is only 74% busy during a sequence.** A trace shows links limited to about 1 Mbit/s for over a second, while others
  keep the queue full, and their stripes finish last. Without any limit by delay, t95 is 5% lower. The receiver should divide its rate.
- **The byte ratio is 1.4, not 1.25.** Framing, coding, descriptors and acknowledgements alone give 1.20, and a short stream trades
  the rest for an early manifest.
- **A sustained chain takes 0.24 s per block, not 0.2.** The producer sends 1.2 times the need, because a limit that was requested before
  the successor was known needs 400 ms to leave a tree. All uplinks together need 0.19 s.
- **Without trees, slow uplinks carry 1.5 times their share,** against 1.3 with trees.
