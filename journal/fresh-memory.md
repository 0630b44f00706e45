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

**Result.** A block of 33 MB, then the pool's transactions for 320 MB, then that block, on loopback. The receiver's resident set grew by 162 MB during the
block instead of 454, and the producer's by 267 instead of 532. The times did not differ beyond the noise on that host, whose free pages had been used just before.

**What got worse.** A node holds the memory of a larger block from the arrival of its transactions on, also if that block never comes.
