# The serial stages of a 32 MB block

## Problem

`field.toml` took 1.02 s and 96 separate machines 1.01 s, against a target of 0.8. On the machines, the producer works for 118 ms before the header, the match takes 67 ms after the
manifest, and the verification ends 80 ms after the last symbol. Single scheduling rules had gained [at most 1% each](any-traffic.md).

Figures are changes of the mean t95 in ms, over 32 paired blocks of seeds 11 to 14, with a standard error of 3 to 6. "Field" has 100 modelled nodes, and takes 922 ms. "Operators" is
`machines/operators.toml` with twice the hashing cost, which matches the machines' header; it takes 912 ms. Neither has trees or a slow disk.

## Bounds

| Oracle | Field | Operators |
| --- | --- | --- |
| Reading and hashing take no time | -43 | -98 |
| The offers start with the publish call, and the symbols when they do now | -19 | -34 |
| The match takes no time, so the limits also rise at once | -12 | -2 |
| Preparing and recovering take no time | -20 | -24 |
| Encoding takes no time | -4 | |

**Wrong guess:** that the match delays the limits and the decoder. The last nodes have the manifest long before their last symbol, so neither a pool index that is built in advance nor a manifest
in ordered parts was built. Reed-Solomon recovers nothing before the last symbol, so the recovery can only become cheaper. Symbols before the header would need descriptors that wire version 2 cannot carry.

| Without | TCP flows | Uneven misses | Jitter | Gossip | Loss | Symmetric lines |
| --- | --- | --- | --- | --- | --- | --- |
| Field | -101 | -39 | -33 | -24 | -17 | -15 |

## Preannouncements

Only the second oracle can be had by changing when something runs.

| Option | Result |
| --- | --- |
| A notice at the start of the publish call, with trees of any age and rounds of 10 ms | Operators: +59; +15 with 300 ms more. The first wave of a distance vector knows no loads. |
| A stream whose header and layout come later | Not built: the stream ID and the geometry are constant throughout the stream's classes. |
| **A stream without symbols, whose routes the block's stream inherits** | Chosen. It runs the same planner, so no rule exists twice. |

The results have the usual hashing cost, and so a lead of only 57 ms, or 25 ms on the faster processors of the fault scenarios. All but the first row have fresh seeds, from 390301.

| Case | Without | With | `wire_bytes_ratio` |
| --- | --- | --- | --- |
| Operators, 32 blocks | 832 | 807 | 1.37, 1.31 |
| Field, 100 nodes, 32 blocks | 877 | 865 | 1.48, 1.43 |
| Field, 1,000 nodes, 5 blocks | 1,060 | 1,045 | 1.56, 1.53 |
| `withhold`; `crash`; `withhold-third`: 150 nodes, every node a producer, 4 blocks | 660; 657; 916 | 662; 658; 925 (±14) | 0.01 to 0.04 less |
| `false-claims`; `false-claims-peers`: the same, 8 blocks | 615; 593 | 607; 585 | 0.04 to 0.05 less |

Processes confirmed the mechanism, but no gain. On 12 of them at scale 2 and without trees, the lead was only 16 ms, after which a node had 3.5 parents. In three alternating runs of four blocks,
the median t95 was 610, 594 and 543 ms without it and 623, 633 and 538 with it, and the worst 698, 696 and 614 against 688, 655 and 551.

**A first run on 96 separate machines showed no clear gain either.** In that run of seed 4302, four blocks took 988, 944, 934 and 956 ms with it, and 938, 930, 930 and 1,016 without; 4f79836 took 1,055, 1,112, 985
and 1,069. The manifest came earlier, at 484 to 547 ms, but the match followed 83 to 126 ms later, and the last symbol 60 to 290 ms after that. Four blocks cannot resolve the simulated 25 ms.
**Twenty paired blocks did,** in four alternating runs of seeds 4311 and 4312: the mean t95 fell from 909 to 879 ms (-30 ± 9), and the slow nodes' bytes from 1.42 to 1.37 times their need.

A block that the ledger has signed is not preannounced. Its header would have to leave in a request that can still be refused, after which the ledger may sign another block of that height.
Such a ledger can give notice. Handles get none either, because the block's size is unknown.

## What failed

The patch is in `experiments/serial_stages`. The variants of operators had 2.2 times the costs of hashing and preparing, and 1.5 times that of recovering.

| Variant | Field | Operators |
| --- | --- | --- |
| The nearest roots carry most of the manifest, at a redundancy of 1.25 | +18 | |
| The producer extends no manifest for 450 ms | +2 | |
| Half the cost of a root's further stripe | -1 | |
| The late body positions go to the nearest roots | +5 | |
| A fast producer sends at 0.8 times the median uplink | | +3 |
| No body symbol is sent unasked | | +14 |
| The manifest is sent unasked on all paths | | +13 |
| A manifest redundancy of 1.8: the manifest comes 60 ms earlier | | +54 |

With preannouncements, these also stayed within 5 ms on operators: a manifest redundancy of 1.25, unrequested symbols within 180 ms of the root, slow uplinks offered last, and an offer budget that grows
faster than the uplink. Unrequested symbols within only 100 ms cost 10.

## What stands in the way

In traces of the field, a symbol needs 300 to 450 ms from the producer to a node, of which its path has about 180. Nodes receive at about 55 Mbit/s whether the producer has 80 or 190.
At the peak, the slowest quarter of the uplinks is 70% busy with symbols, which queue there for 60 to 90 ms, and the fastest quarter 50 to 60%. Only bytes and trees change that:
a [sorted block](sorted-blocks.md) gains 3 to 5%, and a notice 7%.
