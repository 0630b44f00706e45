# CPU time per block

**Problem.** A receiver's compute threads took about 90 ms for a 32 MB block, over half of it in page
faults, and 12 ms for a 2 MB block. The target is 80 ms for the whole node, so about 40 for compute.

**Method.** `compact_bench` (lowest of 7, versions alternating), and two processes on loopback with 5%
misses (thread CPU time, median from the fourth block on, one run). The 2-core host was shared with
compilers, at a load of about 14. One binary cost a receiver 56 ms in one run, and 139 ms in another in
which it also fetched. Fault counts are more reliable than times.

## Each change

| Change | Before | After |
| --- | --- | --- |
| Recycle large buffers; evict the grandparent when a header arrives | 5,100 faults per block | 3,000 |
| The same in `compact_bench`, sum of the stages | 100, 83 ms | 91, 79 ms |
| Prepare each decoder once; 2 MB block, not separated from the next row | 9.1 ms (original code) | 3.1 ms |
| Buckets of eight tags instead of `experiments/linear_probing_matcher`, recycled arrays, and one preparation of the manifest decoder; match job | 24, 25 ms | 18, 19 ms |
| Prefetch the buckets; close to a tie | 16.7, 15.2 ms | 13.9, 15.2 ms |
| Fault in buffers in advance; compute for the first and second block | 225, 142 ms | 72, 79 ms |
| Heap trim threshold of 8 MiB and mmap threshold of 1 MiB; receiver / producer | 830 / 3,300 faults | 420 / 1,400 |
| Fault in the publish buffer on another thread; inline the list parser's checks | Not measured: no core was idle | |

In the last run a receiver took 52 ms of compute and 72 ms in total for 32 MB, and 3.3 and 13 ms for 2 MB.
It had one peer, so it forwarded nothing.

### Fault: repeated preparation

A node whose body symbols sufficed before its match ended skipped the preparation, to avoid preparing
too many indexes. `add_symbol` then repeated it at each power of two from 32 to 2,048. The Walsh
transforms took 52 ms in one profile, so a node that lacked CPU time was given more work. Every manifest
took the same path. Test: `DecoderPreparation.CoversTheRequiredSymbolsInOneCall`; benchmark:
`measure_late_match`.

### Wrong guesses

- That the transforms have a high fixed cost for small blocks. It was the fault above.
- That a branch-free lookup needs no prefetch. The load of the tags had 46% of the probe's samples.
- That recycling suffices. The first two blocks have nothing to reuse, and a first access to a page can
  cost 30 µs in a virtual machine.

## Roofline

Bounds assume 16 GB/s for copying (journal/erasure-code.md) and 5 ns for each overlapped cache miss.

| Stage | Work | Bound, ms | Measured, ms |
| --- | --- | --- | --- |
| Match | Read 9.4 MB of IDs; 1.3 million random accesses; decode the manifest | 8 | 14 to 15 |
| Prepare | Gather 32 MB in 142,500 pieces (5); encode (2); locators (2); 117,000 tree nodes (4) | 13 | 21 to 23 |
| Add symbols | 1.7 MB | 0.2 | 0.8 |
| After the last symbol | Recover (0.8); hash 1.6 MB (0.9) and 33,000 tree nodes (1.3) | 3 | 9 to 11 |

[reconstruction-passes.md](reconstruction-passes.md) has the later changes and a newer roofline.

Not tried: hashing the recovered transactions of several chunks in one batch (a chunk's 13 do not fill
16 lanes), and preparing 2,048 indexes instead of 4,096, which would save about 1 ms and risk a second
preparation after the last symbol.

## Memory

Unused buffers are limited to 32 and to 80 MiB, counted by the size of their last use. A receiver
alternates between two block buffers and has 130 MB beyond its pool, against a target of 148; it
had 177 MB in runs in which it lacked CPU time. A producer needs a third buffer, because its upload
precedes the header, and had 146 to 224 MB, against 116 MB without recycling.

With 5 MB blocks and 47% misses, a receiver had 64 and 66 MB of anonymous memory beyond its pool. Three
changes together gave 51 MB, against a target of 40: preparing 1.5 instead of 2 times the required count
at high miss rates, no huge page for a partly used range, and a trim threshold of 2 MiB.

## Writing known data early

Disk time after the last symbol, from `experiments/early_write` (ext4, `O_DIRECT`, median and range of 9).
The experiment times the write patterns alone, outside the node.

| Design | ms |
| --- | --- |
| **Write the whole list afterwards** | 13 (8 to 24) |
| Write early, then rewrite the incomplete pages, one run at a time | 399 (260 to 428) |
| Write early, then append the recovered bytes | 2.2 (1.5 to 7.9) |

Appending would save 11 ms here, or 1.6% of the t95 target, and more on a slower disk. It is not built. It
needs a file format whose readers apply the appendix, a write that is concurrent with decoding, and
the cleanup of blocks that never complete.

## Matching a large pool

CPU ms on one core of a busy host (`compact_bench`, 5% misses, lowest of 7, three alternating runs). Version 0.2.0 was built
with GCC and the others with Clang. Their match job also decodes the check values and gathers the list, which used to be part
of the preparation.

| Change | Match, 0.3 million entries | Match, 1.6 million | Prepare | After the last symbol |
| --- | --- | --- | --- | --- |
| Version 0.2.0 | 14, 14, 16 | 57, 38, 38 | 22, 24, 30 | 10, 10, 11 |
| Check values; scan 8-byte ID prefixes without AES; hash the misses of 16 chunks together | 35, 35, 27 | 50, 46, 44 | 29, 18, 17 | 12, 7, 8 |
| Also a bitmap filter before the buckets | 27, 29, 25 | 41, 39, 38 | 18, 18, 17 | 7, 7, 7 |

The first three changes were not measured separately. A further pool entry now costs 9 ns instead of 17, and the total for a small
pool is no lower. Hashing all keys in a separate pass made no measurable difference. An index by unsalted ID would make the cost
constant, but anybody could then prepare collisions; it was not built.
