# A block on two busy cores

**Problem.** Operators' workers wait for a core three to four times as long as they run, and a receiver needed as much CPU time for 320 MB as
version 0.5.0, or more. The targets were 0.6 times that, 400 MB beyond the pool, a hop delay p99 of 3 ms idle and 8 busy, and 30 ms for the stand-in.

**Result: all four are missed.** `tools/measure_pair.py` with AVX2, 320 MB, a fast disk and seed 7; three alternating runs of two warm blocks.
The host had a load of 50 to 90, under which 0.5.0 needs 1.5 times its quiet CPU time. The last code also has the changes to the stream and the storage.

| Median (range) | 0.5.0 | dfcd0ae | Now | dfcd0ae, busy | Now, busy |
| --- | --- | --- | --- | --- | --- |
| Receiver's CPU, ms | 1,751 (1,687 to 3,268) | 1,757 (1,658 to 1,816) | 1,518 (1,437 to 1,756) | 1,559 (1,334 to 1,918) | 1,517 (1,487 to 1,571) |
| Producer's CPU, ms | 1,767 (1,648 to 1,921) | 1,696 (1,596 to 1,782) | 1,208 (1,099 to 1,304) | 1,760 (1,282 to 2,659) | 1,133 (908 to 1,305) |
| Last symbol to verified, ms | 124 (104 to 369) | 17 (12 to 32) | 12 (8 to 20) | 69 (55 to 87) | 40 (27 to 46) |
| Receiver's memory, MB | 932 | 560 | 530 | 560 | 530 |
| Hop delay p99, ms | 2 (1 to 20) | 4.5 (3 to 25) | **5 (4 to 12)** | 8 (8 to 10) | **10 (8 to 12)** |

The stand-in, with 60 nodes on six cores and the seeds 71 to 73, took 78 to 91 ms per node and block at dfcd0ae, and **82 to 95** now.

## Method

One program's time varied by a factor of two within a minute. The comparisons below therefore ran both programs at once on one core, and
compare their CPU time by function. `compact_bench --benchmark_filter=segments` has a receiver's jobs for 320 MB.

## Roofline

A core of this host loads a random cache line in 13 to 17 ns, whatever the order of the addresses and the kind of prefetch, and a sequential one in 3 to 6 ns. A line in
a small page takes 35 to 50 ns. A SHA-256 compression takes 30 ns.

| ms for 320 MB | Bound | Before | After |
| --- | --- | --- | --- |
| Match: 3 million insertions, and three lines for each of 1.5 million lookups | About 110 | 280 | 237 |
| Gather: 6.5 million lines | 105 to 130 in a microbenchmark | 167 | 169 |
| Merkle nodes: 3 million compressions | 90 | 101 | 99 |
| Encoding of the known bytes | 60 for the instructions, estimated | 212 | 176 |
| Recovery, without the locators' 65 | | 136 | 138; about 120 after the second prefetch change |

The network thread adds 360 ms, and the pool log's lookups 200 where it is used. The bounds of the first four rows and that thread alone are 0.4 times 0.5.0's total, so the target needs nearly every item at its bound.

## Each change

| Change | Before | After |
| --- | --- | --- |
| Prefetch the third line of a strip's row, because a segment has any alignment; the first FFT layers | 134 ms | 96 ms |
| The same for the corrected bytes, which had 53% of their function's samples; from two separate profiles | 56 ms | 39 ms |
| An index of tags, whose lookup also loads the IDs | 280 ms, 40 MB | 237 ms, 33 MB |
| A seal is not matched with the pool | A scan with AES over 96 MB of IDs | None |
| The segments share one array of IDs | 96 MB, and a copy of 48 MB after the last symbol | 54 MB |
| A batch's messages are prefetched in their own order; 33 MB with AVX-512. SHA-NI gains nothing. | 32 to 35 ms | 24 to 27 ms |
| Two threads for each core; manifest to verified at 33 MB and 125 Mbit/s on busy cores, 18 blocks | 168 ms (137 to 246) | 133 ms (100 to 490) |

The last run included the rejected limit on all helpers. The further threads take their time from the ledger, which waits for the block anyway. They did not change the hop delay p99: 6 ms
against 6 at 33 MB, and 11 against 14 at 320 MB. The reservations of [fresh-memory.md](fresh-memory.md) take back about 25 MB of the saved memory.

## What failed

| Attempt | Result |
| --- | --- |
| The index of tags alone | A tie. The guess was that chains cost the time; it was the TLB misses of the pool's boundaries, which the index now copies to huge pages. |
| Load the IDs, or gather, in the pool's order | 24 against 21 ms, and 159 against 110 to 128 |
| Copy or prefetch a fixed number of lines, without mispredictions | 145 against 105 ms |
| Pad SHA-256's last blocks in advance; load full blocks without a mask | 6% and 4%, which did not justify the code |
| A time slice of 1 ms for the workers | Manifest to verified: 137 against 148 ms, within the noise |
| At most two running workers for each core in all jobs together | No change of the hop delay or the CPU time |
| The heap, and also the start of the program's code, in huge pages; the network thread in the stand-in | 404 and 425 against 446 ms, within the noise |
| A niceness of -10 | Manifest to verified: 94 against 140 ms; hop delay p99 5 against 6. It needs a privilege and lets a flood starve the ledger, so it is the operator's choice. |

## What a faster machine would gain

`machines/operators.toml`, 20 simulated blocks of 33 MB before the pool log was modelled, with a mean t95 of 991 ms:

| Half of the cost of | Mean t95, ms |
| --- | --- |
| The match and the gather, which precede the early write | 964 |
| The decoder's preparation | 989 |
| The recovery | 989 |
| The producer's manifest, encoding and signing | 987 |
| Nothing, but two threads for each core | 975 |

So the receiver's computation is no longer what limits that size. Reporting the demand before the gather was not built, because it moved the last symbol by only 7 ms.

## Other inputs

Single profiles on a loaded host.

| Input | Finding |
| --- | --- |
| 1 MB with a pool of 1.5 million | The scan takes 13 ms, and the sample 4 |
| 33 MB by handles, with a pool of six blocks | The producer's lookups take 40 ms, and the receiver's scan 19 |
| 100 transactions of 1 MB | The erasure code dominates, and nothing is abnormal |
| 4 million transactions of 20 B | 3.4 s of CPU time. Their short IDs are unchecked, so each segment scans the pool, which takes 0.9 s. |

## What stands in the way

- **Memory.** The list and its IDs have 380 MB. The symbols, the index and two decoders add 150.
- **The network thread** has a flat profile, of which a third is the kernel. It takes about 90 of the stand-in's 145 ms on a saturated host. Only fewer packets and wake-ups reduce it.
- **Hop delay.** Without a privilege, that thread gets one share of a core like any other, and the kernel's tick is 4 ms.
- **Not tried.** Hashing Merkle nodes while the gather waits for memory, for an estimated 70 ms. The pool's boundaries, handles and log numbers in huge pages, for about 40 ms in each pass over a block.
  Taking the log numbers from the match, for up to 150 ms.
