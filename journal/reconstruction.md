# Block reconstruction

**Problem.** Pool matches, symbols and fetched transactions must combine, any of them may be wrong,
the event loop must not compute, and CPU time after the last symbol adds to t95.

## Structure

- The header does not commit to offsets, so a buffer laid out from a manifest can be wrong. A chunk
  therefore stores references to its transactions, wherever they are, and is verified from their IDs.
  Copying into the list is a separate step, which is repeated with the true lengths if necessary.
  A wrong manifest and no manifest take the same path. The cost is that a fully fetched block exists
  twice at the moment of completion.
- One job runs per block at a time, and takes everything that arrived meanwhile. There are no locks.
  The event loop serves peers from snapshots, which is safe because a job never refills a slot that
  it has emptied.
- A decoder serves one set of erasures, so each fetched transaction discards a prepared one. With
  `fetches_from_pools` the first preparation is thus wasted; that has not been measured.

## CPU time

32 MB, 5% misses, 292,500 pool entries. CPU ms on one core, lowest of 7, in three alternating runs
(`compact_bench`). The host was shared; the same binary was up to 2.3 times slower at other times.

| Change, each on top of the previous | Match | Prepare | After the last symbol |
| --- | --- | --- | --- |
| `boost::unordered_flat_map` (`experiments/flat_map_matcher`) | 46, 34, 38 | 36, 32, 31 | 13, 12, 12 |
| Table of 4-byte slots, prefetched 24 lookups ahead | 24, 25, 25 | 33, 31, 31 | 12, 11, 12 |
| Effective prefetch in the gather | 26, 26, 26 | 28, 27, 29 | 12, 11, 12 |

- Wrong guess: the isolated benchmark's 5 ms for the flat map. In a profile of the whole job its
  probes were the largest item; Boost 1.81 has no way to prefetch a lookup.
- The first gather had prefetch calls, but `objdump` showed no prefetch instruction: GCC 12 removed
  the calls to a function that did nothing else. It is now `always_inline`.
- Subtrees without a missing transaction are hashed during preparation. By calculation that leaves
  33,000 of 150,000 interior nodes for the last step. Its gain was not measured alone.

The sum is about 60 ms, of which the codec's own benchmark accounts for 16. [CPU time per block](block-cpu.md)
continues from there.

## False matches

One wrong known transaction corrupts every decoded transaction that shares a column with it, so
nearly every chunk fails and the chunk roots do not locate it.

| Option | Cost |
| --- | --- |
| Fetch the misses, then the chunk that still fails (the fallback) | Two round trips and about 1.6 MB |
| **Infer the columns from the decoded transactions' short IDs, erase the matches in them** | One more decode |

`FalseMatch.IsLocatedWithoutAFetch` finishes 10 of 10 seeds with at most 10% more symbols. The
inference assumes one false match and one code segment; otherwise the fallback applies.

## Faults found

| Fault | Test |
| --- | --- |
| A node with an empty pool prepared a decoder once its fetch had cut the misses to 1/8. | `PreparesNoDecoderForAnEmptyPoolThatFetches` |
| Manifest symbols that the decoder ignored still counted as sufficient. The phase stayed at "matching", for which the fetch waits. | `UnusableManifestSymbolsDoNotLeaveThePhaseAtMatching` |
