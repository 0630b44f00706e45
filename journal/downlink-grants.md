# The receiver divides its downlink

## Problem

On 96 separate machines, the nodes with 50 Mbit/s decided t95, and their line was idle for a quarter of the time. Each sender backed off by its own
link's delay. All saw the same queue, at different times, so some fell to 1 Mbit/s for a second while others kept the queue full. Without any
back-off by delay, t95 was 5.7 ± 1.5% lower, but a catch-up then fills a home line's queue.

Figures are means of t95 in ms with modelled nodes. "Operators" is `scenarios/machines/operators.toml` with 48 nodes, the median producer, and one block per seed.

## Options

| Design | Result |
| --- | --- |
| Each sender keeps a few packets in the queue, as Vegas does | Not built. With 20 ms of jitter, a sender cannot measure a queue of a few packets. |
| Equal, max-min fair grants (chosen) | Operators, 130 MB: 2,970 to 2,526 (seeds 1 to 10). 326 MB with the disk: 7,305 to 6,428 (seeds 21 to 24). |
| Grants in proportion to the stripes that each peer still owes ([patch](../experiments/weighted_grants)) | 2,590 and 6,208: equal within the noise, for an interface between the stream and the transport. |

The receiver has what a sender lacks: the total rate, and a delay sample from every link, whose near-minimum is free of most jitter.
Rates, not windows, because the sender already had a rate limit per link.

## Results

| Case | Without | With |
| --- | --- | --- |
| Operators, 130 MB, seeds 31 to 36 | 2,878 | 2,569 |
| The same on 1,000 nodes, one seed | 3,147 | 2,797 |
| `combined` with symmetric lines, 100 nodes, 8 blocks | 904 | 897 |
| `tcp`, 64 nodes, 9 blocks | 1,287 | 1,310 (+1.8 ± 1.9%) |
| `field`, 96 nodes, 24 blocks | 984 | 978 |
| `capacity`, 64 nodes, 6 blocks | 4,030 | 4,046 |
| A catch-up from eight holders through a 1 s queue: median RTT (50 ms when idle) | 400 ms | 76 ms |
| The same on processes (`sync_on_bloated_downlink`), one run | 330 to 480 ms earlier | 91 ms, at 94% of the line |
| Operators' lines on 16 processes, scale 8, 3 cores, seeds 81 to 83, alternating | 2,509, 2,358, 2,414 | 2,188, 2,168, 2,171 |
| Operators, 130 MB, after the segments became one flow, seeds 61 to 68 | 2,713 | 2,397 |

The received bytes did not fall: they were 1.47 times the need with and without grants. The gain is the line's idle time.

## What failed

- **A threshold of 10 ms** gained nothing (-1 ± 7%). Jitter that keeps packets in order delays a dense flow by almost its whole range, and a young link
  underestimates that range. A node with a fast downlink took its present rate of 1 Mbit/s for its capacity, and needed 2 s to leave it. The threshold
  is now 25 ms, a short queue raises the grants by up to 40% per round trip, and a rate far below the node's uplink starts none.
- **Grants alone left the home line at up to 900 ms.** The holders had one link each, and probed for ten seconds with trains of up to 1.3 MB, which measured
  only the shared downlink. A node now postpones probes while most of its peers send grants.
- **A missing sample counted as an empty queue.** One train displaced the timestamps of all other links, so the grants rose when the queue was longest.

## What stands in the way

In the last row, the slow nodes have enough symbols after 2.27 s, and their bytes take 1.87 s of the line. The rest is the 0.15 s until the first symbol, the ramp-up, and
dips of 200 to 300 ms. In the dips that were traced, some parents had run out of symbols while the grant was already rising. None of these helped:

| Change, seeds 61 to 68 | t95 |
| --- | --- |
| A target queue of 50 ms | -0.3 ± 1.6% |
| Grants in proportion to the symbols that each parent owes | +1.7 ± 1.6% |
| A saturated node takes parents for 800 ms instead of 400 | -0.1 ± 1.8% |
| The stream treats the downlink as saturated for as long as grants last | +4.4 ± 2.2% |

A queue of 20 ms is too short to start grants, and needs none: the senders then back off by loss, and t95 was 2,483 against 2,493 with 100 ms (three and six seeds).
A 32 MB block is over before grants act, and its drops cost little: 810 with queues of 100 ms, and 801 with 500.
