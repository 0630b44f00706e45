# Streaming a large block in segments

**Problem.** At 326 MB every stage waited for the one before it. On two busy cores the producer worked for 0.6 s before its first byte, the
receiver could write nothing before its match ended at 1.3 s, and it held two whole lists. [wire-3.md](wire-3.md) has the design.

**Decision.** A large publish call is a draft that starts with the call. Parts, deltas, early writes and the fallback to the fetch existed
already, so a segment adds only a position, a shared buffer and a shared index.

## What did not work at first

| Attempt | Result | Change |
| --- | --- | --- |
| All 14 segments at once, sharing the links | `capacity.toml` on 100 nodes: 4,241 ms against 3,868 whole. They all ended together, so the disk started last. | The streams' order |
| All at once, in order | 11,481 ms. The producer discarded streams that had waited for 2 s. | The window, and retention from a stream's turn |
| A window of 2, 3 and 5 unsent segments | 3,737, 3,833 and 3,758 ms, against 3,983 whole (one block each) | 3 |
| Each segment scans the pool for its ID sample | 73 ms of CPU time per 320 MB | One bitmap of 2 MiB per list |
| The fetch starts 0.75 s after a segment's last job | A slow stream in a chain was abandoned although symbols arrived | Symbols count as progress |

The first design of the shared buffer trusted `list_offset`. Two overlapping segments could then have changed verified bytes, so each range is
granted once, and the block uses the buffer only if verified segments fill all of it in order.

## Segment sizes do not matter; parent switches do

On separate machines, segments made 326 MB faster (9.7-12.4 s to 7.6-8.8) and a warm 130 MB slower (3.2 s to 3.6-4.0). These are five blocks of 130 MB in
`scenarios/machines/operators.toml`, on 64 modelled nodes with one seed:

| Segments | Mean t95, ms | Delivered over required bytes |
| --- | --- | --- |
| None | 2,828 | 1.15 |
| 8 to 28 MB | 2,877 | 1.29 |
| 16 to 74 MB | 2,870 | 1.25 |
| 28 to 36 MB | 3,099 | 1.27 |
| 36 to 74 MB | 2,985 | 1.21 |

The manifests are not the cost: they have 1,977 rows in all, against 2,090 for the whole block. Duplicates are, with 11% of the symbols against 4%. In
trials, 200 ms more before a segment with a successor changes its parent gave 2,748 ms and 1.24, against 2,918 and 1.28.

## The largest block

1 GiB in 4,194,304 transactions reached a receiver that lacked 5% in 5.7 s, and an empty node fetched it in 9.2 s (once, on loopback with six cores).
Drafts and audits keep the limits of wire version 2, because a node of that version would ban the peer that relays a higher index.

## Result against 0.5.0

`tools/measure_pair.py` with the AVX2 kernels: medians of 3 to 10 warm blocks, on six cores of a loaded host. Busy is one spinning process
per node and a disk of 125 MB/s. The figures are the receiver's, with 0.5.0 first. At 320 MB the second figure is from a later run.

| Block | Held, ms | CPU, ms | Peak memory, MB | Hop delay p99, ms |
| --- | --- | --- | --- | --- |
| 32 MB, idle | 234; 237 | 133; 138 | 137; 150 | 0.8; 1.0 |
| 32 MB, busy | 666; 493 | 136; 136 | 143; 144 | 6; 5 |
| 320 MB, idle | 2,243; 2,328 | 1,413; 1,467 | 941; 576 | 1.0; 3.5 |
| 320 MB, busy | 5,815; 3,199 | 1,470; 1,527 | 923; 564 | 6; 10 |

**What got worse.**

- **Faults and forks,** as the next section shows.
- **CPU time.** On a quiet machine and before the larger signature cache, a receiver needed 1.35 s instead of 1.04 when busy, and 1.45 instead of 1.14 when
  idle. The target was 0.6 times. The network thread accounts for 0.1 s. The producer signs about 20 rounds for a segment of which the receiver
  needs 7, because each encoding pass at least doubles the rounds, and a relay verifies each one.
- **The idle hop delay,** and the idle time to `held`, because a relay with a single parent gets only 13 of the 16 stripes at first.

## Faults

[segment-sequence.md](segment-sequence.md) has since replaced these rules.

A stream with a successor requests only 1.02 equal shares of each stripe until it stalls, so one dead stripe stalled every segment in turn. Now the
rest of a list's segments use the usual limits after the first stall. The table has t95 in ms, on 80 modelled nodes with one seed; the whole blocks are
from a slightly earlier commit.

| Scenario in `scenarios/targets` | Whole | Segments before | After |
| --- | --- | --- | --- |
| No fault, 260 MB | 2,214 | 2,368 | 2,368 |
| `crash.toml`, 130 MB | 1,440 | 3,249 | 1,926 |
| `crash.toml`, 260 MB | 2,491 | 6,197 | 3,596 |
| `combined.toml`, 130 MB | 2,951 and 2,980 | 4,791 and 5,734 | 3,441 and 4,700 |
| `fork.toml`, 130 MB | 1,288 and 1,660 | 2,168 and 2,466 | 2,167 and 2,476 |

Without faults, `operators.toml` changed by under 2%. Using the usual limits always cost 2,865 ms without a fault. Replacing a silent parent while
its segment still waits, and a shorter timeout for the producer's roots, changed nothing. The fork's cause was not examined.

## Hop delay

| Cause | Evidence | State |
| --- | --- | --- |
| A late stripe's rounds had left the cache of 64 signatures | Iterations with 20 to 30 ms of CPU time, mostly in libsodium | 1,024 entries: idle p99 from 18 ms (12 to 20) to 3.5 (2.5 to 4) |
| The network thread waits for a core | Run-queue waits of 4 to 8 ms | Open. `SCHED_BATCH` for the workers gave 4 ms against 2.5. |
| A symbol waits for its lost descriptor | `operators.toml`, 32 MB, simulated: 1.13% of the symbols wait for a median of 115 ms at 1% loss, and 0.27% without loss | Open. This alone gives a p99 of 23 ms. |
