# A bounded block index

## Problem

`BlockIndex` and `HeldLog` kept every block ever held, pruned ones too: 334 B per block
([design-review.md](design-review.md)). The memory test tolerated 368 B per block. A node with
200,000 pruned blocks and no others used 51 MB after its start.

A cache is easy. The difficulty is the negative answer: every new block is a cache miss, and the hot
path must know without the disk that the store lacks it.

## Options

Only the last was built. The others were rejected by argument, not by measurement.

| A miss means "absent" if | Defect |
| --- | --- |
| The height is above every evicted height | One orphan at height 2^62 ends that permanently. |
| The same, evicting the lowest delivered blocks | A faulty producer's long valid branch keeps the ledger's lower branch below the limit. |
| The same, for each producer | State for each producer that ever signed. A ledger that returns to a lower branch stays slow. |
| Always; the commit discards duplicates | Any peer could flood the network with old announcements, which each node forwards. |
| **The parent is delivered and in the working set, or the height is above every evicted one** | After a flood, the next block of a branch needs one lookup. |

The working set is the 256 blocks with the latest events. Every child of a delivered block has an
event after that delivery, so a parent is evicted before its children. The rule therefore needs no
flag and no stored state: start-up reads the last 256 events.

## The slow path

- An announcement waits for a lookup and is then passed to the stream again (`AdmissionQueue`).
  Refusing it was simpler, but a continuous flood would have forced every correct block to be fetched.
- Log entries are looked up in batches, one job at a time for each peer.
- The commit job plans its events, so no other update runs between its reads and its write. An obsolete
  lookup can therefore cause a second download, but no second event.
- API threads read the store themselves. `IndexView` hides events that the engine has not reported.
- Deliveries of waiting descendants, and prunes, run in batches.

## Results

Engine and transport, requested bytes after 40 s idle (`Memory.IsFlatOverAThousandBlocks`). The limit
is now 2 B per block.

| Code | Growth from 330 to 1,430 blocks | Test |
| --- | --- | --- |
| be61022 | 333,264 B | Fails |
| Working set | -1,008 B | Passes |

A process that starts with a synthetic index of 200,000 pruned blocks, on a shared 2-core host:

| Code | CPU time | Peak RSS | Anonymous RSS |
| --- | --- | --- | --- |
| be61022, two runs | 0.75, 0.89 s | 84,848 KiB | 51,068 KiB |
| The start that migrates | 0.88 s | 18,204 KiB | 5,644 KiB |
| Later starts, two runs | 0.67, 0.68 s | 14,824 KiB | 2,308 KiB |

The migration added 21 B per block to the index.

Start-up compared two sorted lists of all IDs with each other. CPU time for 100,000 unpruned blocks
(`storage_bench`, loaded host):

| Comparison of the files with the index | Memory | Time |
| --- | --- | --- |
| Sorted lists, as measured in [storage.md](storage.md) | Grows | 0.56 s |
| One lookup per file, one run | Constant | 1.9 s |
| **XOR of all IDs; lookups only if it is not zero**, three runs | Constant | 0.61 to 0.72 s |

Anonymous RSS of the producer / the receiver in KiB, from `tools/measure_memory.py` on tmpfs. Each is
one run, stopped early. A round has one fork and one new node ID.

| Height; 200 per round | be61022 | Working set | The same with `MALLOC_ARENA_MAX=1` |
| --- | --- | --- | --- |
| 2,000 | 6,596 / 6,276 | 6,464 / 5,884 | 5,124 / 5,216 |
| 6,000 | 7,988 / 7,972 | 6,764 / 6,512 | 5,520 / 5,592 |
| 12,000 | | 7,104 / 6,972 | 5,748 / 5,928 |
| 18,000 | | | 5,824 / 6,708 |

| New node IDs; 1 height per round | 250 | 1,000 | 1,500 | 2,000 |
| --- | --- | --- | --- | --- |
| Working set | 7,000 / 6,932 | 7,816 / 8,044 | 8,220 / 8,244 | 8,392 / 8,292 |

RSS still rose by 0.6 to 1.5 MB, so the live heap was measured too: `malloc_stats` and
`sqlite3_memory_used` in a debugger, after 35 s idle, with one arena and no thread caches.

| Blocks | SQLite, B | All other heap, B |
| --- | --- | --- |
| 1,608 | 899,368 / 761,784 | 1,037,832 / 1,008,648 |
| 8,040 | 1,169,688 / 1,175,984 | 1,041,832 / 1,011,040 |

That is 0.4 to 0.6 B per block outside SQLite, whose page caches end at 1 MiB together. The rest of
the RSS growth is presumably the allocator's high-water mark; no run was long enough to show its end.

## Faults found

Running the synchronisation tests with a working set of one block found the first.

| Fault | Test |
| --- | --- |
| With deliveries in batches, a wiped node was ready at tip 6 of 20. Readiness now waits for due deliveries. | `SynchronisationTest.WipedNodeWaitsForItsWipedPeers/1` |
| A prune after a failed commit that had taken effect exposed that commit's events before the engine reported them. | `WorkingSetTest.ReportsAFailedCommitThatTookEffectBeforeLaterBlocks` |

The tightened memory test first showed 18 B per block on the new code. A histogram of the allocations
attributed it to the address book, which was not yet full, and the rest to the random sizes of the 16
cached blocks. The test now fills the book first and uses blocks of one size.

## Left as it is

- **Start-up time grows**, by about 3.4 µs of CPU time per pruned block, or 1.8 s per year at one block
  per minute. The engine's share is constant. SQLite's `integrity_check` and the comparison of file names
  remain, because a node must refuse a damaged index and adopt the files beside a restored one before it
  answers. In the background, they would leave an interval with wrong answers.
- **One waiting block costs each later delivery a query** for its children, inside the commit job.
- **A log entry has no parent ID.** After a block of enormous height has been evicted, an entry whose
  block the stream has not announced needs a lookup before its header is requested.
- A commit updates three more B-trees. The number of syncs is unchanged; the time was not measured.
- Damaged blocks, and files that start-up adopts, take memory in proportion to their number.

## Longer process runs

`tools/measure_memory.py` for 9 minutes on a 32-core host. Anonymous RSS of the producer / the receiver, in KiB:

| Heights; 200 per round | 10,000 | 30,000 | 60,000 | 80,000 | 100,000 |
| --- | --- | --- | --- | --- | --- |
| RSS | 8,424 / 7,392 | 8,948 / 8,784 | 9,612 / 8,956 | 9,696 / 9,048 | 9,796 / 9,168 |

| New node IDs; 1 height per round | 1,000 | 3,000 | 4,000 | 5,000 | 6,000 |
| --- | --- | --- | --- | --- | --- |
| RSS | 8,924 / 8,096 | 9,812 / 8,704 | 9,980 / 8,984 | 10,088 / 9,108 | 10,108 / 9,184 |

The growth falls to 5 B per height over the last 40,000, during which 200 new node IDs also entered the
address book. The old index would have added 30 MB.
