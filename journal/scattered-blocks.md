# A large block refers to the pool's bytes

**Problem.** For 320 MB, a receiver needed 533 MB beyond its pool, and 911 MB if the next block arrived before the deferred block file was written. The target
is 400. The list alone has 326 MB and its IDs 48, so no design with a contiguous list can reach it. Yet the pool has 95% of those bytes.

| Option | Result |
| --- | --- |
| Trim the rest | Not built: about 470 MB by calculation, and the second list stays |
| Release a deferred list as its file is written | Not built. It helps only the second case, and needs to move pages between mappings. |
| **Decode each segment in a recycled buffer, and then keep an address for each transaction** | Built: `ScatteredList` |

[fresh-memory.md](fresh-memory.md) had rejected the last option for two reasons, and both are real:

- **The block file needs a second gather,** which took 127 ms. It is in the background, and taking the pool log's sequence numbers from the match pays for it: 35 instead of
  146 ms. Without the log, an early write that can start at once takes the decoder's buffer, and gathers nothing.
- **The ledger removes the transactions, and a compaction would then duplicate the rest of the pool.** The pair benchmark removes nothing, so it cannot show that. A block
  therefore pins its arenas, the pool compacts only the others, and the cache evicts the block after 10 s. A snapshot cannot serve as the pin, because some
  match nearly always has one, and the pool would never compact.

Two limits keep successive pins from accumulating garbage. A list pins at most four times its size, and the pool offers at most `max_pool_bytes`. Beyond them
a segment keeps its buffer, as it does if the pool supplies less than half.

`BlockBody::get_list` still works, by a copy that it makes on first use. Rare paths, such as streaming a received block again, therefore need no code of their own.

## What got worse

- A competitor that arrives more than 10 s after a large block cannot be matched against it. That matters only if the ledger has removed those transactions.
- After those 10 s, a read by handles has to hash the block file.
- A node with mostly missing transactions has no reserved memory for all of its segments, so its first large block takes more page faults.
