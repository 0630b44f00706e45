# Transaction pool

## Problem

Reconstruction hashes every pool ID once per block and then copies the matches, while the ledger
keeps inserting and removing. The scan is on the critical path; the updates are not.

## Options

| Option | Decision |
| --- | --- |
| A hash map of separately allocated transactions under a reader-writer lock | Not built: a scan would wait for a batch of updates (60 to 290 ms for one block's removals, below), IDs are not contiguous, and scattered frees return no pages |
| Copy the IDs for each snapshot | Not built: 10 to 48 MB per block on the critical path, and the bytes still need an owner |
| Reference-counted append-only arenas | Chosen |

An arena stores IDs upward from its start and transactions downward from its end, so any mix of sizes
fills it. Arenas grow from 64 KiB to one huge page as the pool grows. A snapshot is a list of arenas
with their entry counts. Removal only sets a flag, so a snapshot may contain removed transactions and
repeated IDs; an extra candidate is harmless because the block's root is verified.

Compaction starts when garbage exceeds half of the live bytes or a sixteenth of the limit, and
rewrites the arenas with more than half of the mean garbage ratio. Only live entries count towards
the limit, so a removal always makes room for an equal insertion.

## Measurements

One run of `pool_bench`: thread CPU time on a shared 2-core host, mean transaction size 213 B.
Insertion includes parsing, SHA-256 and page faults.

| Operation | 200,000 entries | 2,000,000 entries |
| --- | --- | --- |
| Insertions per second, singly | 661,000 | 567,000 |
| Insertions per second, batches of 1,000 | 1,245,000 | 703,000 |
| Removals per second until empty, singly | 762,000 | 431,000 |
| Removals per second until empty, batches of 100,000 | 2,605,000 | 516,000 |
| Snapshot | 1.1 µs | 6.4 µs |
| Allocated / charged MB | 54.6 / 58.5 | 558 / 586 |

A full 64 MiB pool takes 1,402,000 insertions per second with eviction. The cost per operation
rises with the pool's size. The presumed cause, not profiled, is cache misses: compaction looks up
each entry that it moves.

A second cause is the fixed garbage limit, at which a 500 MB pool copies 8 bytes for each removed one.
A pool with spare capacity now tolerates garbage of a third of its live bytes, which costs memory and
lengthens the match. Together with prefetching, batch removals rose from 2,590,000 to 3,130,000 per
second at 200,000 entries, and from 553,000 to 747,000 at 2,000,000 (one run). The cost therefore still
rises with the size. A huge-page hash table is untried.

## Hashing a publish request

`BlockBodyBuilder` hashes complete chunks on other threads while the request arrives. In
`block_bench`, a 32 MB list costs 39 ms of CPU if hashed after it is copied and 40 ms if hashed
during the copy, of which parsing is 3 ms. Wall times were 70 and 60 ms, but no core was idle, so
that run does not establish the gain in latency.
