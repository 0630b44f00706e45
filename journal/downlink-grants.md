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

The received bytes did not fall: they are 1.47 times the need in both. The gain is the line's idle time.

## What failed

- **A threshold of 10 ms** gained nothing (-1 ± 7%). Jitter that keeps packets in order delays a dense flow by almost its whole range, and a young link
  underestimates that range. A node with a fast downlink took its present rate of 1 Mbit/s for its capacity, and needed 2 s to leave it. The threshold
  is now 25 ms, a short queue raises the grants by up to 40% per round trip, and a rate far below the node's uplink starts none.
- **Grants alone left the home line at up to 900 ms.** The holders had one link each, and probed for ten seconds with trains of up to 1.3 MB, which measured
  only the shared downlink. A node now postpones probes while most of its peers send grants.
- **A missing sample counted as an empty queue.** One train displaced the timestamps of all other links, so the grants rose when the queue was longest.
