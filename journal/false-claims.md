# False claims and withheld stripes

## Problem

Two lying peers of a producer raised t95 from 0.8 s to as much as 4.1 s. They won roots, withheld them,
and confirmed each other's stripes, and the manifest's fixed redundancy covered only two of 16 stripes.

## Options

| Option | Result |
| --- | --- |
| Detect a withheld stripe better | Kept as a second defence. A confirmation needs a path through the network and back, which is most of a transfer. |
| One code for both objects | Not built: a body symbol is useless until the manifest has placed the pool's bytes. |
| **Separate limits for each object in every stripe** | Chosen. Each node sees for itself that a stripe is absent and extends the others, so no claim is involved. It doubles the counts in a status. |

Wrong guess: that the median of all peers' counts is a safe confirmation. With a majority of silent peers
no stripe was ever confirmed, and the producer gave 12 stripes to each of them. Only peers that report
some relayed symbol, and no impossible one, now count.

A second wrong guess: a quota of unearned stripes alone. A correct parent that lacked those stripes itself
could then never earn others, so overdue stripes are not charged to it.

## Results

Simulated at scale 1, seeds 1 to 4; mean and worst t95 in ms. Faults start just before the second block.

| Case | 0.2.0, 300 nodes | These rules, 300 nodes | With trees, sample and smaller manifest, 300 nodes |
| --- | --- | --- | --- |
| No fault | 599, 629 | 595, 629 | |
| Two of the producer's peers lie | | 656, 672 | |
| 10% lie | | 666, 713 | |
| Five of the producer's peers withhold | | 743, 790 | |
| 10% withhold | 694, 775 | 652, 695 | 642, 714 |
| Half withhold | 1,679, 2,167 | 1,180, 1,426 | 1,226, 1,529 |
| Fork, and 10% each crash, withhold and corrupt | 1,136, 1,263 | 1,018, 1,155 | 1,032, 1,153 |

Trees gain nothing under heavy faults: with six hops and 10% of nodes withholding, half of all paths
are broken.

A producer whose symbols vanished for 1.5 s never repeated them, because the transport had reported no
loss. With the retry count that case takes 2,356 ms on average.

## Regeneration

A holder re-encodes the rounds whose signature it has seen. We expected that to shorten the withholding
cases, and it changed none of the last three rows by more than 2 ms, presumably because a finished
neighbour already holds enough symbols for an equal need. It completes a peer that can use only some of the
holder's stripes. Serving an empty pool this way would need the signatures of rounds that nobody has
requested, a round trip to the producer away, whereas the fetch starts at once; that was not built.
Regeneration has since been [deleted](planner-rules.md).

## All faults at once

With 8,000 nodes (one run, seed 52001) the two competing blocks took 1,073 and 1,348 ms, against 2,230 ms
for 0.2.0 on another seed and a target of 1,200. We did not isolate the cause of the old figure. The faults
multiply: with 30% of the nodes faulty, only 12% of six-hop paths are intact, and each repair costs a round
trip. The uplink queues were short (21 ms), which points to those repairs rather than to capacity.
