# Sorted blocks

**Problem.** The manifest has 28 bits per transaction, a quarter of what a node receives: 16 of short ID, 9.1 of length, 2 of check elements and 1 of chunk roots.
About 16 of those only describe a permutation. On 50 Mbit/s downlinks, 170 further symbols per node cost 54 ms of t95, so a bit costs 3 to 6 ms.

## Options

Sizes are calculated for 150,000 lognormal transactions and a pool of 600,000.

| Option | Bits | Verdict |
| --- | --- | --- |
| The ledger gives a sort key for each transaction | As below | Not built. It changes the pool, its log, the API and every client, for ledgers that cannot sort by the relay's ID. |
| Runs of the pool's arrival order | | Not built. Pools share no arrival order. |
| The ID's own first bits as the short ID | 13.2 | Rejected. 2^17 hashes make a colliding transaction, which need never be mined. One for each transaction of the block makes every match ambiguous, and the stream then fails. |
| **15 of those bits as run lengths, and 6 keyed bits** | **18.8** | Chosen. A pool full of ground IDs makes 5% of the matches ambiguous; random ones do that to 3% without sorting. |
| The keyed bits mask the lengths, and come back with the check values | 15.9 | Not built. Offsets would wait for the check symbols, and an empty pool would never get them. |

The target of 16 bits is therefore missed by the price of the grinding resistance. Where all lengths are equal, the keyed bits are needed anyway.

The producer detects the order, so there is no key that could be wrong. Run lengths wrap around, so any order can be encoded, and each descent costs one pass through the values.
For a block in random order, the detection ends within the first 64th of the IDs.

Equal keys can now be ground, and 64 of them filled four buckets of the segments' pool index and displaced other entries. The index now drops a key's entries once it counts as a miss.

## Results

Mean t95 in ms, with the same program for both orders. Seeds from 390101 are fresh.

| Case | Random order | Sorted | `wire_bytes_ratio` |
| --- | --- | --- | --- |
| `field.toml` without trees, 100 modelled nodes, 32 blocks, seeds 11 to 14 | 922 | 892 | 1.47, 1.38 |
| The same on 1,000 nodes with preannouncements, 5 fresh blocks | 1,045 | 1,008 | 1.53, 1.44 |
| `machines/operators.toml`, 96 modelled nodes, 18 blocks | 843 | 799 | 1.31, 1.21 |
| `capacity.toml`, 60 modelled nodes, 6 blocks | 2,962 | 2,767 | 1.07, 0.95 |
| 4 processes with 50 Mbit/s, one run of two blocks: 32 MB | 506 | 492 | 0.96, 0.88 |
| The same, 64 MB in segments | 970 | 915 | 1.01, 0.92 |

The ratio's denominator does not depend on the order. The simulations of 32 MB have a fast disk.

**A node of 0.5.0 has to fetch such a block.** The first version used the format if all of the producer's peers were upgraded. But an operator upgrades a producer together with the nodes in
front of it, and the rest of the network would then fetch hop by hop. A flag that spreads from each old link would let one node disable the format for ever. So segments always use it, and
whole blocks only with `sorted_manifests`, whose behaviour the runs above had.

## Unsorted blocks

None of these was built. Each gains less than 1% of t95 by the figure above.

| Change | Bits saved, by calculation |
| --- | --- |
| One bit less, so that 5% of the matches are ambiguous | 1; the decoder's preparation then waits for two thirds of the body |
| An entropy coder for the lengths | 0.3 |
| 20 rows of check elements instead of 32 | 0.75, with the same wait |
| A first level of 4-bit check values for 39% of ambiguous matches | 2.3, for a second decoding of all columns |
