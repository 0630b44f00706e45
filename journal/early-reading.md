# Hints and readable drafts

## Problem

A drafted block of 256 MB was held after 0.18 s and validated after 3.6 s. The relay had 58,000 of the ledger's 60,000 new transactions seconds
earlier, but showed nothing before `held`.

## Measurements

`ledger_bench`: two relays and their ledgers in one process on three cores, 100 Mbit/s, a round trip of 100 ms, 5% misses and one Ed25519 check for
each new transaction. The draft has 29/30 of the block. Hints and events come from the library in both variants, and the lists cross the named interface.
The host has 32 cores and other tenants. One run had a load average of 20, and three had 70 to 145. Times are in ms.

| Case | C++, load 20 | HTTP, load 20 | C++, overloaded | HTTP, overloaded |
| --- | --- | --- | --- | --- |
| 256 MB, draft read early, until validated | 542 | 405 | 624 to 768 | 667 to 698 |
| The same without reading the draft | | | | 5,471 (one run) |
| 32 MB, draft read early, until validated | | | 141 (one run) | 143 (one run) |
| 320 MB, from `held` until resolved | 167 | 152 | 243 to 322 | 259 to 333 |
| 32 MB, the same | 6 | 12 | | |
| 1 MB, the same | | | 3 (one run) | 3 (one run) |

The 405 ms are 212 until `held`, 73 for the resolution and 119 for the remainder's 2,000 signatures on one core. The targets of 0.5 s and 0.15 s
therefore hold at best on an idle host. The benchmark has since mapped the ledger's output buffer beforehand. Its one run, at a load average of 146, showed no gain
(840 and 318 ms), and had three quarters of the resolution in the read.

With three cores of their own, on a host with a load average of 50 to 120, all three interfaces met the target for a draft. The misses above were waits for a core.

| Case, ms | C++ | HTTP | Python, without the round trip |
| --- | --- | --- | --- |
| 256 MB, draft read early, until validated (four, four and three runs) | 356 to 487 | 322 to 489 | 351 to 410 |
| Its CPU time (three runs): both relays and both ledgers, or in Python the receiving ledger | 406 to 618 | 311 to 622 | 201 to 233 |
| 320 MB, from `held` until resolved (three runs) | 81 to 95 | 88 to 101 | 524 (median) |
| Its CPU time (two runs) | 140 to 166 | 174 to 183 | |

The Python ledger of `tools/benchmark_python_ledger.py` compares the block's handles with its draft's, and looks up only the rest. Without a draft, the read takes 159 ms and the
lookups 365. Disabling the garbage collector, or one `itemgetter` for all handles, changed nothing.

## Python

Looking up 1.5 million random handles in a pool of 3 million, at a load average of 20, in three runs:

| Method | Pool is a list | Pool is a dict |
| --- | --- | --- |
| A comprehension with a test for zero | 1,662 to 1,686 | 2,592 to 2,779 |
| `map` | 869 to 874 | 3,175 to 3,404 |
| **`itemgetter` on batches of 2,048** | **426 to 454** | 2,986 to 3,128 |

A dict became slightly slower, and the batch size from 64 up made no difference. Finding the zero handles took 120 to 129 ms with `bytes.find`, 68 with
`array.index`, and 32 for the OR of the eight byte columns, to which a scan of its result is added. Each object's reference count is a cache miss, so
pure Python cannot reach 0.15 s for a list of objects. A ledger that needs that keeps the array of handles.

On three cores of their own, the read takes 108 to 115 ms and the list 250 to 340. The list would take 85 ms if the handles ascended, and 45 with every object in the cache, so even then the
sum would exceed 0.15 s. A ledger that then executes the block pays the same cache misses again, which `iterate_transactions` avoids. Reading one byte of each transaction:

| Method | A loop, five runs, ms | `tools/benchmark_handles.py`, median ms |
| --- | --- | --- |
| A list that is already resolved | 402 to 475 | 850 |
| Resolving the list first | 638 to 784 | 1,153 |
| **`iterate_transactions`** | **518 to 638** | **780** |

A lazy sequence as the result of `resolve_transactions` was rejected: it would only move the cost out of the measurement, and fail once the ledger removes the block from its pool.

## Choices

- A reader has weak references to a draft's parts, as to a cached block, because 256 stalled readers could otherwise keep as many ended drafts in
  memory. The node replaces an own draft's appends by a part within 0.4 s, so an expired reference loads the draft again.
- A draft's hint replaces its unread predecessor. Only headers can therefore fill a reader's queue.
- The header hint comes when the assembly starts, not when a held log lists the block, because a catch-up lists thousands at once.
