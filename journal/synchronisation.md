# Synchronisation, delivery and readiness

## Problem

Every valid block, side branches of any age included, must reach a node after a partition, a pause,
a restored backup or a wiped disk. A lying peer must cost bounded memory and stop nothing. The steady
state must cost almost nothing, because it runs on 40,000 links for every block.

## Options

Only the chosen options were built; the others were rejected by argument, without measurements.

| Question | Option | Verdict |
| --- | --- | --- |
| What to exchange | Tips, then walk parents | Misses a side branch unless every leaf is sent, and one round trip per block or a second protocol for ranges |
| | Set reconciliation per height range | No durable state, but pruning, checkpoints and different producer sets make permanent differences |
| | **Held log with cursors** | One 46 B message per link and block (measured, heights below 128), and one mechanism for every fault |
| What a cursor is | Log epoch and index | A restored backup has the old epoch and different entries at the same indexes |
| | Index and last block ID | Wrong if the restored node holds the same block at that index after different ones |
| | **Index and hash chain** | Exact; derived from the index at start-up, so nothing more is stored. Test: `ReadsARestoredLogAgainEvenIfItsLastEntryIsUnchanged` |
| A refused entry | Keep the cursor before it | One block of a retired producer makes every reconnection read the log from there |
| | **Pass it; tag cursors with a digest of the producer set and checkpoint** | The reset needs no transaction, and covers `--producer` changing across a restart |
| A block over budget | A queue of delayed headers | Needs its own bound, and so a way to drop |
| | **Refuse it; the holders' logs are the queue** | No state. A second budget for held blocks keeps abandoned announcements from starving them |
| A failed commit | Retry the identical batch | Conflicts with a prune between the attempts |
| | **Plan again; the store skips events that it has** | If the durable order differs, the digest differs after a restart and peers read the log again |

A fetch could wait for a peer that holds the whole block. Among nodes with empty pools that is
store-and-forward, so it also starts after the stream has not been supplying for 300 ms. The gain of
that rule alone is not measured.

## Measurements

Catch-up, simulated, 9 nodes (`scenarios/wiped-node-catch-up.toml`): a wiped node fetches 685 MB,
divided by the scale. The time runs from the restart, so it includes connecting.

| Limit | Scale, fidelity | Ideal | Measured, by seed | Share of the limit |
| --- | --- | --- | --- | --- |
| Downlink, 400 Mbit/s | 1, modelled | 13.7 s | 16.8, 16.8 s | 81% |
| Downlink, 400 Mbit/s | 16, real | 13.7 s | 16.3, 16.3 s | 84% |
| Eight uplinks of 100 Mbit/s (`downlink_factor=10`) | 1, modelled | 6.8 s | 9.3 s | 74% |

Building and destroying the index and the held log (a benchmark that was deleted with that index; CPU time on a loaded host):

| Index by block ID | 100,000 blocks | 1,000,000 blocks |
| --- | --- | --- |
| `std::map`, one run | 190 ms | 4.8 s |
| **Hash table**, and hinted insertion by height, three runs | 76 to 112 ms | 1.5 to 2.0 s |

The cost per block still nearly doubles with ten times the blocks, presumably from cache misses.
The [bounded index](bounded-index.md) has since replaced this table and its benchmark.

## Faults found

Each of the first four was reproduced by its test before the fix.

| Fault | Cause and fix | Test |
| --- | --- | --- |
| A wiped node on a 200 kB/s link reported ready at height 0 of 20, having released 15 blocks | The wrong guess was that 10 s without data for a block means that nobody supplies it. Its requests were queued behind other blocks. The stall timer now pauses while any fetched data flows | `BlocksQueuedBehindOthersOnASlowLinkAreNotStalled` |
| A block above 99 unavailable ones was not fetched within a minute | Stalled blocks were retried in height order and refilled the window. They now go last, longest stalled first | `UnavailableBlocksDoNotStarveHigherBlocksOfTheSamePeer` |
| A peer that announced 200 signed headers and withheld the blocks made the node unready again at the next fetch | Only attempted blocks were excluded from the target height. Now their holders are | `WithheldBlocksStopNeitherProgressNorReadiness` |
| A damaged block was never repaired after its producer left the set | Held blocks are now exempt from that check | `RepairsABlockWhoseProducerHasLeftTheSet` |
| A height of 2^63 or more is negative in SQLite, where a held block would count as pruned (found by reading) | Such headers are refused | `HeightMustFitASignedInteger` |

## Known limits

- A wiped node waits for wiped peers only within eight hops; see [assumptions](assumptions.md).
- A peer's log is read in its order, 512 unresolved entries at a time, so during a long catch-up new
  blocks arrive only by stream.
