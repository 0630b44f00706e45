# The uplink's rate during a block

## Problem

The stream sizes each relay's load by the transport's estimate. An oracle that gave the pacer and the stream the true rate, less the gossip, showed what the estimate costs.
Figures are means of t95 in ms with modelled nodes.

| Case | Estimate | Oracle |
| --- | --- | --- |
| `field`, 96 nodes, 24 blocks | 978 | 947 (-3 ± 2%) |
| `capacity` with 128 MB on 64 nodes, five seeds: a node's first block | 2,147 | 1,915 |
| Its second and third | 2,105 | 2,038 |

A trace showed why the estimate did not learn. A node with 60 Mbit/s, of which gossip left 24, reported 56 during both blocks:

- On a busy machine, a stall of 8 ms discards a second of samples, which was most of them.
- A relay is limited by its subscribers' requests, and samples of such a sender were ignored below 47% of the capacity.
- Its queue was full before four intervals had been measured, so no growth was visible, and the drops hit too few links to count as an overflow.
- Loss that ended because the node sent less was taken for a TCP flow's back-off.

## Options

Those filters protect the pacer, for which an underestimate idles the line. The stream loses little by one. It now gets its own estimate: the moving average of the
delivered rate in all samples with a growing or a full queue, which higher samples raise again.

| Design | `capacity`, 128 MB | `field`, 32 blocks |
| --- | --- | --- |
| The stream uses that estimate (chosen) | -1.8 ± 1.1% (seeds 1 to 5), -2.1 ± 1.7% (seeds 11 to 16); second and third blocks 2,046 | -0.2 ± 0.4% |
| The same with 64 MB on 1,000 nodes, one seed, second block | 1,648 to 1,673: no gain | |
| The pacer too, at 1.1 times | -0.8 ± 1.2% | Not run. Beside an undetected TCP flow, a producer would pace at a fifth of its line. |

## What stands in the way

A node's first block still assumes the whole capacity. A paced train could measure the gossip beforehand, but only for the 60 ms that it lasts, and a
TCP upload would look the same.

## Single-peer nodes that start together

In the link model, 64 nodes with 100 Mbit/s probe through one peer's downlink of 400 Mbit/s, with RTTs of 1 / 20 ms. The figures are estimates in Mbit/s after 43 to 60 s.

| Rule | Queue of 100 ms: lowest; 10th percentile; highest | Queue of 5 ms |
| --- | --- | --- |
| Before grants | 1 / 2; 24 / 55; 443 / 288 | 6 / 11; 15 / 46; 168 / 174 |
| Probes wait for the end of the grant | 1 / 1; 6 / 7; 400 / 399 | The same |
| They wait for a random time, and a probe that met contention is repeated (chosen) | 99 / 99; 99 / 99; 100 / 100 | 6 / 17; 98 / 90; 106 / 100 |
| Any probe with an overflow is repeated | 28 / 52; 99 / 99; 110 / 108 | 96 / 94; 99 / 99; 100 / 100 |

The second rule made all nodes retry at the same moment, and took a train that a draining queue had compressed for a lower bound. The last repeats the probes of every
slow node with jitter. The random wait has a cost: after 13 s, the median node with the deep queue still had 33 / 74 Mbit/s, against 99 before grants.
