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

## Result

`tools/measure_pair.py --block-mb 320 --busy-count 1 --disk-mb-per-s 125` on four cores of a loaded host. Figures are the receiver's medians and ranges. Each pair of columns alternated with
4f79836 three times, except where noted. None of these receivers reserved a list for publishing.

| | 0.5.0 | 4f79836 | **Two reserved buffers** | 4f79836 | Five reserved buffers |
| --- | --- | --- | --- | --- | --- |
| Memory with a pause of 3.5 s, MB | 927 | 564 | **315 (289 to 324)** | 560 | 374 (362 to 374) |
| With a pause of 1 s; one run for 0.5.0 and the last two | 931 | 935 | **425 (390 to 431)** | 923 | 431; 480 in a longer run |
| CPU time, ms | 1,341 (1,156 to 3,024) | 1,314 (1,163 to 1,412) | 1,621 (1,577 to 1,742) | 1,369 (1,004 to 1,501) | 1,404 (1,036 to 1,616) |
| Held, ms | 5,948 | 1,793 (1,751 to 1,809) | 1,784 (1,769 to 2,959) | 1,803 (1,743 to 2,658) | 1,806 (1,779 to 3,123) |

A third comparison gave 1,457 against 1,449 ms of CPU time. In profiles, the new passes exceed the saved lookups by 0 to 7% of the total.

With a ledger that removed the block's transactions after 1 s and then replaced them, the whole resident set was 1,085 MB instead of 1,333 at the block, and 723 instead of 971 after 12 s.

**Reserving too little failed on separate machines.** The first version reserved two segment buffers, and no list for a producer. On 96 machines, where a fresh MB costs up to 3 ms, half of
the nodes held 130 MB after 2,247 to 2,763 ms instead of 1,984 to 2,172, and a producer's first header took up to 244 ms instead of 88. A node with a producer key now
reserves the first 80 MiB of a list, and a segmented upload has no thread that populates the rest. One further run then had a t95 of 2,366 and 2,376 ms instead of 3,108 and 2,737, first headers after
53 to 57 ms, and about 500 MB for 326 MB instead of 650. Reserving the whole list and five segment buffers was therefore withdrawn.

**The CPU target is missed.** Alone on one core, the receiver's reconstruction takes 510 ms. In a node on the loaded host, the same functions take twice as long, mostly in prefetches
that wait for memory, and the network thread adds 300 ms with a flat profile. Those alone exceed 0.6 times 0.5.0. For 4 million transactions of 20 B, 1.1 of 2.9 s are the match; an index
with a shared key would save an estimated 0.4 s, and needs another manifest format. In the stand-in, with 60 nodes on four cores, a node takes 49 to 72 ms, of which the network thread has 38.

## What got worse

- The producer's publish call for 320 MB takes 1.55 s instead of 1.27: its lookup and its page faults now have one thread each.
- A competitor that arrives more than 10 s after a large block cannot be matched against it. That matters only if the ledger has removed those transactions.
- After those 10 s, a read by handles has to hash the block file.
- A node with mostly missing transactions has no reserved memory for all of its segments, so its first large block takes more page faults.

## Consecutive blocks

With a pause of 1 s the receiver still needed 432 MB, on two busy cores. A list of its mappings showed three avoidable items. Each row is one run of five or six blocks, on top of the last.

| Change | Memory beyond the pool, MB |
| --- | --- |
| The last verified segment frees the pool's index, instead of the end of the forwarding. The first block fell from 280 to 260. | 432 |
| No heap is reserved after an equally large block. The reservation ran 3 s later, on top of the next block's symbols. | 404 |
| The first two segments have buffers of their own size. They overlap the third, so the node had kept three of 28 MB. | 356 |

Of the rest, the IDs and addresses of two blocks have 128 MB, the pool's memory beyond `pool_bytes` about 40, the symbols 46, and two decoders and the index 90.

**The producer's 1,070 MB** are two lists with their IDs, 760 MB, because the last block's file is still being written, and 120 MB that it reserves for receiving a block. Its first block needs 550.

**The CPU target stays missed.** On idle cores with a fast disk, two alternating runs of three blocks gave 1,273 ms (1,128 to 1,344) against 988 (887 to 1,175) for 0.5.0. Profiles of a slower
minute, with 1,534 and 1,162 ms:

| ms | Now | 0.5.0 | Cause |
| --- | --- | --- | --- |
| Network thread | 422 | 287 | A flat profile. Fifteen streams run beside the decoding, instead of one before it. |
| Gather | 258 | About 160 | It waits for memory. |
| Match, with the index | 182 | 149 | The index loads the pool's entries at random, and a scan in order. |
| Encoding of the known bytes | 99 | 54 | A segment has the alignment of its offset in the file, so a strip's row has three cache lines instead of two. |
| Scattering, and the log's sequence numbers | 30 | | |
| Copy for the early write; page faults | | 70 | |

Aligned segments with padding in the file, and no sequence numbers while the log is inactive, would save an estimated 50 ms. That does not close the gap, so neither was built. The version's gain is
that this work overlaps the transfer: the block is held after 1,747 ms instead of 2,123.

The release's runs, with the seed 380501, gave 986 against 920 ms on idle cores, and 775 against 679 on busy ones. The busy receiver needed 373 MB (362 to 379).

## The largest block

Two processes with two cores each and 400 Mbit/s relayed 4,194,304 transactions of 256 B, of which the receiver's pool lacked 5%. The four copies that were read back, two of them after a fetch, had the right bytes.

| The producer's pool | Runs | Held, s | The receiver's memory beyond its pool, MB | False matches |
| --- | --- | --- | --- | --- |
| Equals the receiver's | 5 | 2.04 to 2.15 | 501 to 517 | 6,000 |
| Empty | 6 | 2.8 to 3.7 | 539 to 571 | 22,000 in one run |
| Empty, and one segment's misses were fetched | 5 | 4.3 to 5.0 | 2,022 to 2,035 | |

Those runs sized a segment's short IDs for the producer's pool, but at least for 600,000 entries: 25 bits, where four million equal lengths need 27. One false match in 65,536 passes its
check value. The receiver then searches for it by its columns, but equal lengths repeat those. Both traced failures had about 360 candidates in the segment, and the search gives up above 256.

The producer now assumes a pool of at least 95% of the whole list, which is what the assumed receiver has. That changes nothing if its own pool is that large, or if the list has fewer than
631,579 transactions. For equal lengths, the first added bit comes at 1.06 million transactions (271 MB of 256 B each). Twice the list would have lengthened the manifests of normal producers too.

| Empty producer's pool, alternating, seeds 380601 to 380612 | Fetches | Held, s | The receiver's memory beyond its pool, MB | False matches without a fetch |
| --- | --- | --- | --- | --- |
| 25 bits | 2 of 12 | 2.60 to 4.28 | 541 to 2,036 | 21,900 to 22,437 |
| 27 bits | 0 of 12 | 2.05 to 3.01 | 510 to 541 | 5,906 to 6,189 |

The failure remains possible with any pool. 6,000 false matches give it a probability of 9% for each receiver, instead of 29%; the same calculation gives 2% for 256 MB. Neither rate was measured.
Diverse lengths leave few candidates. A higher candidate limit was not tried.
