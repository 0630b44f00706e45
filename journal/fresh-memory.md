# Fresh memory on the path of a block

**Problem.** On separate virtual machines, a node's first block of 326 MB took 1.4 to 2.1 s longer than the next, and 1.0 s of its CPU time was the kernel's
zeroing of pages. The host takes free pages back from such a guest, so a first access costs 0.8 to 3 ms per MB, with or without huge pages, against 0.04 ms
for a retained page. The node reserved memory only for the largest block so far.

| Option | Result |
| --- | --- |
| The verified block refers to the pool's bytes, and is decoded in a recycled window | Not built. With a disk slower than the stream, the windows add up to the block, or else the block file needs a second gather of 105 to 135 ms. The ledger removes the transactions at once, so the block would keep twice its size of compacted arenas. |
| Reserve for half of the pool, without the limit of 32 MiB | Not built. A backlog of 1 GiB would take 500 MB more on any chain. |
| The same with `MADV_FREE`, so that the kernel may take the pages | Not built. A guest that reclaims idle memory takes exactly those pages. |
| **Predict the size from the arrivals since the last block** | Built: `BlockSizePredictor` |

A pool's size predicts nothing once it is full, or while it has a backlog, so the predictor counts arrivals. A reservation now extends the mappings that exist.
Before, each growth by an eighth replaced them, which touched nine times the final size, and a block that arrived meanwhile allocated a second list.

**The first version gained nothing on separate machines.** Its only trial had been 33 MB followed by 320 MB. After 130 MB, the cached block counted against
the limit of the reservation, so the new list was unmapped again. With that fixed, the growing estimate first extended the cached block's mapping to its end, and then
needed another: the receiver waited with 818 MB beyond its pool. Large mappings now have at least 512 MiB of address space, so the cached block's list is the one that grows.

**Result.** Blocks of 33, 130 and 326 MB on loopback, each 5 s after its transactions; one run of each. The figures are the receiver's.

| | 130 MB, before | After | 326 MB, before | After |
| --- | --- | --- | --- | --- |
| Growth of the resident set during the block, MB | 197 | 42 | 303 | 67 |
| Page faults | 7,780 | 1,233 | 6,069 | 45 |
| CPU time, ms; includes the [other changes](busy-cores.md) | 614 | 423 | 1,088 | 826 |

The producer still takes 34,000 page faults for the symbols of 326 MB, which it keeps in the heap.

**What got worse.** A node holds the memory of a larger block from the arrival of its transactions on, also if that block never comes.
