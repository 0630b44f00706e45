# Handles, and the pool's index

## Problem

A ledger uploaded a whole block that the node's pool already had, and downloaded a whole block of which its own pool had 95%. At 326 MB the
upload and the hashing took 278 ms before the header was signed, and a receiving ledger needed 0.95 s after `held` to identify the transactions.
Handles replace both transfers by 8 bytes per transaction, which puts 1.5 million pool lookups on the critical path. In Boost's table those had
dependent cache and TLB misses that no caller could prefetch.

All figures are from two or three cores of a shared EPYC virtual machine, with a load average of 16 to 45 on its 32 cores. Runs of one program differ by up to
a factor of two, so the ranges are those of three alternating runs.

## The pool

`pool_bench --benchmark_filter=replace_block/1500000`: a pool of 3 million entries loses a random half, and gains as many in requests of 250.

| Version | Insertion, ms | Removal with compaction, ms |
| --- | --- | --- |
| 0.5.0 | 409 to 696 | 875 to 1,222 |
| **Linear probing, and compaction into whole huge pages** | **179 to 460** | **452 to 509** |
| The same, reusing each emptied arena as the next target | 181 to 306 | 457 to 590 |
| That, with a prefetch of every source and target line | 250 to 630 | 511 to 548 |

The index alone had been measured in a prototype: insertion fell from about 590 to 210 ms, and removal only from about 1,000 to 860. The rest of the removal's gain is
therefore the compaction's. It used to merge arenas into buffers of exactly their live size, which were too small for a huge page. It now streams the live entries
into full arenas.

Wrong guess: one profile had 28% of its samples in page zeroing, so reusing arenas looked certain to gain. In alternating runs it gained nothing, and was dropped
with the deeper prefetch. The insertion does not use either, so its column shows the noise.

Both tables map a 64-bit key, an ID's prefix or a handle, to an arena's number and an index. A handle's lookup therefore needs no comparison in the arena, and
compaction finds a slot by its location without reading an ID. A stable entry number would spare compaction the two table updates, but adds a dependent miss to
every lookup, so it was not built. A writer holds the index for 64 entries at a time, because a removal of half a second must not delay a publish call.

## Publishing and reading

`tools/benchmark_handles.py --size-factors 0.031 1 10 --repetition-count 5` on two cores that the node and the client share. Median ms, and the worst in brackets.
Publishing is timed until the header is signed. The C++ rows are means from `pool_bench`, and time only the building of the body or the lookup.

| Operation | 1 MB | 33 MB | 326 MB |
| --- | --- | --- | --- |
| Publish a list, HTTP | 1.0 | 27 | 278 (302) |
| Publish handles, HTTP | 1.4 | 12 | 139 (178) |
| Publish a list, Python | 4.4 | 171 | 2,320 (2,504) |
| Publish handles, Python | 1.4 | 15 | 146 (171) |
| A body from a list, C++ | 1.5 | 23 | 192 |
| A body from handles, C++ | 0.4 | 10 | 161 |
| Read a list, HTTP | 0.8 | 22 | 181 (189) |
| Read handles with 5% as bytes, HTTP | 0.4 | 9 | 73 (91) |
| Find a block's handles, C++ | 0.05 | 1.7 | 37 |
| Read a list, Python | 3.3 | 129 | 1,328 |
| Read and resolve handles, Python | 2.4 | 91 | 1,182 |

Two changes followed this table:

- The worst gap was Python's list, which made an object for each transaction. Encoding 1.5 million alone took 1.5 to 1.7 s. Writing each to a `BytesIO` took 1.05 s,
  and joining batches of 1,024 with `map` **0.62 s**. Sending the batches unjoined would save little more, because 0.42 s are cache misses.
- A body from handles cost 305 ms of CPU: 110 for the lookups, 125 for the copy and 70 for the Merkle nodes. Prefetching only the fields that a lookup reads took its wall
  time from 132 to 142 ms to 120 to 130, with one run of 218. Prefetching one slot less was slower.

The limit is about 100 ms on two cores: 88 ms of CPU to read the bytes, 68 for the tree, and an estimated 50 for three misses per handle. The copy is not deferred
until the manifest has left, as a prototype did. That made every reader of a body able to block, including the network thread, and segments overlap the copy anyway.

Python's resolution of handles is bound by the cache misses of reference counts, so it gains little. It still transfers a twelfth of the bytes.

## Choices in the interface

- A removal ignores unknown handles, like unknown IDs. An eviction or a repeated request would otherwise fail.
- The epoch is checked after the upload, because a client that is still sending may lose an early response.
- A range beyond a block gets 400 instead of a shorter list, which a caller could take for the whole.
- A stored block has no IDs, so a read by handles hashes it in batches of 8 MiB, and then reads the missing bytes again. The memory is 8 bytes per transaction and 16 per missing run.
