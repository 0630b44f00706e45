# Fewer passes in reconstruction

**Problem.** In version 0.3.0, the threads other than the network thread took 117 ms of CPU time per node and 32 MB block,
and 43 ms in the stand-in (5 MB, 47% misses). Halving a node's cost needed 0.4 of that.

**Result: the target is missed.** Those threads take 0.63 to 0.76 of their former time at 32 MB, and 0.55 to 0.63 in the stand-in.

**Method.** `perf record -e cpu-clock` on release builds, from each publish call until all nodes hold the block: `node-cost` with
12 nodes on 7 cores, and `stand-in-1000` with 120 nodes on 4 cores and blocks 7 s apart. The default host is a shared Xeon
with GFNI, on which equal runs differ by up to 45%. Zen 4 and Zen 5 mean 12 nodes on 32 cores with `BLOCKRELAY_SIMD=avx2`. Figures
are ms per node and block.

## Alternating runs

Each pair is 0.3.0 and the new code, on a seed that was not used for tuning. Totals and t95 include the changes to the network thread.

| Case | Other threads | Total | Median t95 |
| --- | --- | --- | --- |
| 32 MB | 78 to 53; 88 to 58; 86 to 65 | 110 to 79; 125 to 88; 123 to 98 | 422 to 404; 434 to 446; 462 to 457 |
| Without pool insertions | 99 to 62 | 136 to 94 | 470 to 414 |
| 32 MB, AVX2 | 122 to 87; 120 to 79 | 159 to 118; 156 to 110 | 459 to 434; 553 to 544 |
| Stand-in | 27 to 16; 28 to 17; 39 to 21 | 49 to 31; 51 to 34; 75 to 41 | 1,737 to 1,183; 1,832 to 1,266; 2,660 to 1,527 |
| Stand-in, AVX2 | 41 to 26 | 71 to 45 | 2,474 to 1,657 |

In these runs the first block cost no more than the others. In one later run it followed the filling of the pools so closely that the
prefaulter spent 24 ms during it: each growth of the estimate replaces the reserved lists instead of extending them.

## Each change

These are sums of each change's own functions in single profiles, so differences below 15% are ties.

| Change | Before | After |
| --- | --- | --- |
| Lanes share locators, which are transformed one at a time in the cache | 12 | 4.6 |
| The decoder keeps its symbols by strip; the encoder's last pass adds to the sum; subtransforms without erasures are skipped | 19 | 16 |
| A chained table of 2.2 MB replaces `experiments/bucket_matcher`, which read 4.1 MB | 10.2 | 4.3 |
| IDs are read once, in block order, into the array that the block keeps | 8.7 | 3.4 |
| Kernels for Merkle nodes; trees keep only their subtree roots | 16.5 | 11 |
| The same kernels in `crypto_bench`, AVX-512 / SHA-NI | 10.7 / 19.5 | 7.4 / 13.3 |
| The list is written with non-temporal stores, and its sources are prefetched into the L2 cache | 11 | 7.6 |
| Arrays that are overwritten are not cleared first | 3.2 | 0.7 |
| The early write checksums each segment in the L1 cache, with xxHash's widest vectors | 10 | 6.8 |
| Only deciding check values are restored, from vector locators and few syndromes; 32 MB / stand-in | 2.5 / 8.2 | 0.6 / 0.3 |
| Elementwise products through GF(16) logarithms; `fec_bench`, AVX2, 30% misses | 100 | 90 |

Not measured alone: deferring the symbols beyond the prepared indexes, and allocating outside the parallel tasks.

**Shared locators.** The worst of 288 lanes sets the number of symbols, so the other lanes have symbols to spare. A lane can
therefore treat its neighbours' erased rows as its own. Groups grow until their union would exceed the worst lane, which costs no symbol.

**Threads.** On Zen 5, limits of 5, 2 and 1 threads gave 93, 83 and 73 ms, and the last two lengthened t95 by 7 and 29 ms. The limit
is now 5 instead of 8, and work that overlaps the arrival of symbols takes one thread for each 12 MiB instead of each 4.

## Roofline

| Work at 32 MB on the Xeon | Bound | Measured |
| --- | --- | --- |
| Gather: read 39 MB of scattered lines and write 32 MB | 6, the best microbenchmark | 7.6 |
| Early write: read, checksum and write 30 MB | 4, likewise | 6.8 |
| Encode: read 32 MB by strips, 12 layers. Recover: 10 layers | 2.5 for memory and 5 for instructions | 16 |
| 390,000 SHA-256 compressions, with the producer's share | 8, at 100 instructions each and 2 per cycle | 12 |
| Locators | 2.5 | 4.6 |
| Match: 1 million random accesses, and 300,000 AES blocks | 5 | 9 |
| Kernel, API, manifest, and about a hundred functions below 0.5 ms | | 15 |

The bounds alone sum to 33 ms of the 47 that the target allows. Instruction-bound kernels run at about half of their bound, probably
because the virtual cores are hyperthreads. With AVX2 a butterfly takes 16 to 25 instructions for 64 B instead of 6 to 8 for 128 B.
The hash function, the check values and the code are fixed by the wire format.

## What failed

| Attempt | Result |
| --- | --- |
| Gather through a branch-free list of 64 B pieces | 11.9 against 11. The cost was reading the output's cache lines, not mispredictions |
| Prepare 2,048 indexes instead of 4,096 | Not built: in a log of real runs, most nodes needed an index from 2,048 to 3,000 |
| Radix 16 above the L1 cache | 4% slower than 8; with AVX2 on Zen 5, the accumulating pass took 4.1 at radix 8 and 3.1 at 4 |
| Strips of 64 B; four SHA-NI lanes; `-march=x86-64-v3 -O3`; one evaluation for two runs of a row | Ties |
| Prefetch rows and transactions into the L1 cache | A tie on the Xeon. On Zen 4, 20 against 13 for the rows, and 22 against 11 for the gather |
| Prefetch table entries and corrected rows only into the L2 cache, or further ahead | 3 to 4 ms more on Zen 5 |
| `memcpy` for the early write's copy | 13.3 against 3.9 on Zen 5 |

Not built: an early write straight from the list, with its holes and with checksums from the gather. It would save an estimated 5 ms.
It writes 5% more bytes, which a slow disk adds to t95, and the decoder would change pages during their write
([early-write.md](early-write.md)).

## Memory

The figure is the resident set minus `pool_bytes`, after each of five blocks. For 12 nodes of 0.3.0 the largest was 186 MB.

| Change | Effect |
| --- | --- |
| A publish request frees the cached grandparent before its upload | A producer has two lists instead of three: 38 MB |
| No second copy of the IDs, no interior nodes, no locator matrices, a smaller reservation, best fit | The arena has 24 to 32 MB instead of 45 |
| Both lists are reserved before the first block | No change of the peak. A second block within 3 s took the page faults of a whole list |

A fault on the way: one `alignas(64)` allocation of 131 kB for each hash task grew the heap by about 8 MB.

Three runs of 16 nodes now peak at 146, 146 and 150 MB, against a target of 148. The run with 150 MB had one block with a t95 of 5.9 s, whose
time was mostly in the kernel. Its cause is unknown; a repetition with the same seed had 146 MB and no slow block.
The figure includes the pool's garbage and spare table capacity, which grow with insertions: after
ten blocks it was 172 MB, or 154 MB beyond the pool's arenas and table.

Of nine later runs of 12 nodes on the Xeon, eight peaked at 142 to 147 MB. One had 197 MB after its first block and 131 MB after
the second, probably because the prefaulter replaced its lists during that block. On EPYC, one run of three had 168 MB after its
fifth block; that cause is unknown.
