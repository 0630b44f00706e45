# Scheduler

This entry describes version 1 of the stream. [false-claims.md](false-claims.md) and
[standing-trees.md](standing-trees.md) revise its fixed manifest rate and its verdict on early trees.

## Problem

Every node must upload about as much as it downloads, at about the rate at which the producer emits,
over links of 20 to 250 ms. The network-only model gave these medians of t95 for 8,000 nodes: BIP152
3,222 ms, pulling each batch 1,169 ms, pushing early and pulling late 769 ms, stripe subscriptions
714 ms, floor 428 ms. We built stripe subscriptions. The model has one object, one need for all nodes,
no loss and no CPU, so these parts are new:

- **The manifest comes first, with fixed redundancy.** A second set of positions and limits for it
  would double the status. It occupies the first positions of every stripe instead, and the producer
  gives a dead stripe another root.
- **The need is unknown for most of the transfer.** The manifest completes about 170 ms before the
  body. A guess that is too low stalls the stream at its roots, while early symbols beyond the guess
  are still useful. The guess is therefore generous: everything without a history.
- **Gaps are erasures.** A subscription is a range with a 64-bit skip mask, and a switch abandons
  older gaps.

## Where the time is

In the model with 2,000 nodes (607 ms), trees built a full second ahead gave 579 ms, and trees built
during 20 ms of hashing gave 605 ms. We had expected set-up round trips to dominate; they do only
without the push of rare stripes (831 ms). Building trees early or reusing the previous block's was
therefore not implemented. With 8 stripes the model gave 642 ms; with 32 it gave 603 ms and 44% more
control datagrams.

## Single changes

Simulator, 1,000 nodes, scale 4, mean t95 of 6 to 8 blocks. The model's parameters gave 642 to 644 ms.

| Change | t95, ms | wire_bytes_ratio | Kept |
| --- | --- | --- | --- |
| Push along paths up to 150 ms instead of 60 | -9 | +0.13 | 100 ms |
| Send to near subscribers first | -7 | +0.05 | Yes |
| Send to far subscribers first | +20 | 0 | No |
| Path weight 5 instead of 2 | -3 | +0.06 | 4 |
| Count an offer of a rare stripe as 0.7 instead of 0.25 subscriptions | 0 (t50 -8) | +0.04 | Yes |
| Offer each rare stripe at least twice | +7 | -0.02 | Once |
| Add the peer's queue to the switch cost | -1 | +0.01 | Yes |
| Let a near offer overtake a far one that has not delivered yet | -1 to +2 | +0.01 | No |
| Answer each declined offer at once | 0 | 0 | No |
| Three switches per tick | 0 | 0 | No |
| Take a first parent more eagerly | +6 | -0.04 | No |
| No priority for subscribers that relay | +19 | -0.06 | Yes; see below |
| Manifest redundancy 7% instead of 15% | +22 | +0.06 | 22% |
| Statuses every 20 ms instead of 50 | -1 | -0.03 | 32 ms |

With 400 nodes at scale 1 (712 ms), starting the stripes at only the nearest 4 or 6 peers gave 828 and
742 ms: the roots' uplinks matter more than their distance, which was another wrong guess. Priority for
manifest symbols gave 716 ms. Manifest redundancy of 35% and 60% gave 729 and 761 ms.

## Joint search

No single rule mattered much, so an evolution strategy searched 23 parameters together: 18 generations
of 32 runs, a new seed for each generation, 1,200 nodes at scale 4, and the objective t95 plus 120 ms
times wire_bytes_ratio. On other seeds at scale 1 with 1,000 nodes, t95 fell from 645 to 625 ms and the
ratio from 1.61 to 1.57. The search drove the priority for relaying subscribers to 0, because the
weights of path and link latency replace it, so that field left the status. The rejected rules are in
`experiments/scheduler_rules`.

The optimum is flat. The mesh runs at its capacity, so a rule that speeds up one subtree slows down
another. Bytes matter more: 32-bit short IDs alone took 400 nodes from 712 to 662 ms.

With 8,000 nodes, producers of 180 Mbit/s are about 20 ms slower than those of 115. We guessed that their
early stripes displace the late ones, and limited the producer to 0.85, 1.0 and 1.2 times its peers' median
uplink: 607, 605 and 605 ms against 606 (1,000 nodes, scale 2). Serving near or far roots first gave 615
and 610 ms.

At scale 16, timers of 2 to 8 times the length cost 5 ms of 579, so slow links stretch them to save
wake-ups.

## Fetching from the neighbours' pools

`FetchConfig::fetches_from_pools` requests a node's misses from its three nearest peers while the
stream runs. Mean t95 in ms and wire_bytes_ratio, simulated:

| Case | Off | On |
| --- | --- | --- |
| 5% misses, 1,000 nodes | 631, 1.56 | 635, 1.86 |
| 5% misses, slowest producers, 400 nodes | 748, 1.29 | 723, 1.50 |
| Misses of 1 to 13%, 300 nodes, scale 2 | 783, 1.57 | 684, 1.82 |
| 10% empty pools, 300 nodes, scale 2 | 1,354, 1.40 | 1,369, 1.52 |

It can start only after the manifest, when most of the stream is already under way. Each reply also
changes the erasures, which discards the prepared decoder; at 30% misses one of two runs spent so long
recounting erasures that we stopped it. It stays off, and suits networks with very uneven pools.

## Faults found

- A node whose CPU was saturated kept requesting symbols while its match was queued, which raised its
  load further (ratio 3.0 with 16 processes on 2 cores). It now stops after 60 ms; together with the
  searched parameters that gave 1.8.
- At 30% misses half of the nodes began to fetch although symbols arrived at full rate, because the
  remaining time alone decided. The rate now counts too.
- With five withholding peers of the producer, 8,000 nodes took 3,663 ms, although 64 nodes were fast.
  A peer counted as suspect while any of its stripes was unconfirmed, so each correct peer became suspect
  on taking over one stripe, and the other stripes went to withholders again. The producer now counts
  stalls per root, which gave 1,111 ms. Test: `MovesStalledStripesOnlyToRootsThatRelay`.
