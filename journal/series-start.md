# When a chain becomes a series

Figures are t95 in ms with modelled nodes. Unless stated, they are from `scenarios/overload/dense-chain.toml`: 48 nodes, one producer, and 32 MB blocks that need 163 ms of its uplink.

## Problem

`BlockSeries` started a series only if the nominal need exceeded 65% of a typical uplink. At 58%, the producer sent 1.5 times the need, its uplink was full, and t95 rose to 5.1 s within 70 blocks.
Faults lowered that threshold much further. With a fifth of the nodes withholding, t95 rose to 35 s at 43% load, and to 11 s at 27%.

## Options for the start

| Option | Judgement |
| --- | --- |
| A threshold of 50% | It adds 0.3 s to every block of a chain that would have kept up, and does nothing under faults. Not built. |
| Count the bytes that the producer really sends | It fills an idle uplink with further roots, so that count is high at any load. It also misses a backlog at the relays. Not built. |
| A late stream fills the leaky bucket, above 50% load | The worst block took 1,486. The series ended after 28 blocks, and the withholding still reached 35 s. |
| **A late stream starts a series of 30 s, at any load at which the blocks overlap** | 1,265. With the withholding at 43%, 5,627. |

A stream is late if most of the producer's peers lack it 600 ms after its nominal duration, which is about what a member of a series takes. At 49% load the single streams settle at 870, and no series starts.

## Each change alone

A fifth of the nodes withhold from the fourth or sixth block on. In seed 936, they include three of the producer's eight peers.

| Change | Case | Without: median; worst | With |
| --- | --- | --- | --- |
| A stream that has waited detects a stalled root 150 ms after the other stripes' confirmation, instead of 650 ms after its turn | No series, 27% load, 20 blocks | 2,578; 8,180 and rising | 2,014; 3,448 and falling |
| | 33% load, seeds 11 to 14: worst | 1,223, 2,117, 3,637, 4,566 | 1,338, 2,283, 3,132, 3,831 |
| | Eight producers in turn, seeds 936 and 11 to 14: worst | 994, 710, 737, 1,080, 858 | **1,576**, 707, 736, 1,048, **1,114** |
| A segment's root is no longer avoided once its stripe is confirmed | 27% load: the worst of the last five blocks, of 35 | 1,226, without the first change | 769 |
| | 43% load, three seeds; `capacity.toml` on 100 nodes | | Within 3%; identical |
| A late stream starts a series after two overlapping blocks instead of five | 33% load, seeds 13, 14 and 936 | 1,577; 3,132 and 3,273; 3,831 and 1,575; 3,225 | 1,081; 2,527 and 1,205; 2,813 and 866; 2,396 |

The first change came from a trace. The withholding roots were complete early, so most peers were complete before the timeout, and no root was ever charged. The trees kept them, and each block cost the producer four times its need.

We had guessed that an old stream's further roots displace the next block. Ending them as soon as a later stream starts gave 8,180 instead of 8,604 at the 20th block, and 2,976 instead of 5,138 without faults. With the series it was worse, 5,749 against 3,935, and was dropped.

## Many faulty roots

Under heavier faults, correct roots time out too, until one peer has all 16 stripes. While any peer has timed out, five stripes at one root now count like a failure. These are the median and the worst block of seed 936.

| Faulty nodes; load | At first | With the changes above | And that limit |
| --- | --- | --- | --- |
| A fifth withhold; 43% | 16,411; 35,575 | 3,431; 6,050 | 2,783; 4,204 |
| A third withhold; 20% | 6,700; 12,685 | 4,363; 10,511 | 3,784; 7,425 |
| A fifth make false claims; 41% | 10,938; 19,780 | 4,267; 7,287 | 4,037; 6,717 |
| A fifth corrupt symbols; 41% | 10,916; 20,275 | 2,734; 4,514 | 2,744; 4,514 |

The last column applied the limit even without a timeout. Giving a peer with a failure score at most one stripe took the first two rows to 3,279; 5,084 and 4,420; 9,412, and was dropped.

## Uneven misses

The producer sends the positions beyond the typical need only when nothing else is left, which in a series is never. The other members' symbols counted as progress, so the needier nodes did not fetch either, and delivered nothing until the series ended.

| Worst block | Misses of 0 to 10%, 24 blocks | 22 to 30% on 50 Mbit/s, overloaded, 16 blocks: the first member; the worst |
| --- | --- | --- |
| Before | 2,811 | 5,752; 5,752 |
| **A node fetches once most peers are complete and none has more symbols** | 2,085 | 1,954; 3,376 |
| The typical need follows the upper quartile of the peers' needs | 5,019 | 1,674; 3,849 |
| Both | 1,851 | 1,674; 3,596 |

The second rule was dropped, because three lying peers could multiply the producer's load by 2.5.

## Small blocks

A burst of 25 blocks of 47 kB through 2.7 Mbit/s (`known-issues/burst-of-small-blocks.toml`) took 7,425. Such a block has no sample, and the burst leaves no time for a history, so each node requested the whole body. Its estimate also had a margin of 16 symbols.
Without both in a backlog, the last block takes 3,841, against a limit of 456.

## At full size

| Case | Median; worst |
| --- | --- |
| `overload/sustained.toml` at 128 MB/s with seed 936, 100 blocks | 1,037; 1,622, against 1,718; 5,039 before |
| 1,000 nodes at 133 MB/s, 30 blocks; a tenth killed at the 11th, and a tenth withholding from the 17th (seed 4401) | 1,958; 2,125, and level from the 11th on |
| 16 processes on four cores, a block every 0.45 s, a quarter withholding; three alternating runs with fresh seeds | 1,037; 2,244 and 550; 1,132 and 508; 1,313, against 8,944; 18,893 and 2,325; 5,630 and 1,271; 2,019 before |

## What stands in the way

- **Small blocks** still cost two symbols and two descriptors per stripe, and nine stripes, where six symbols would do.
- **Withholding roots are tried again after 4 s.** Their failure scores have decayed by then too. If they are three or more of the producer's eight peers, t95 stays above 3 s, and beside false claims it still rose after 30 blocks.
- **Producers that take turns** form no series. Each waits for its parent, so they cause no backlog in the network, but at 0.35 s per block their chain falls behind its schedule.
