# Short IDs and lengths

**Problem.** Every node needs the whole manifest. With 48-bit IDs it is 1.09 MB of a 2.8 MB stream, and
the network model charges about 110 ms for each MB. Figures are for 150,000 lognormal transactions
on a shared host (`compact_bench`).

## Width

A false match needs a missing transaction and an unrelated pool entry with equal short ID and length:

    P(node) = missing count × unrelated pool count × P(equal length) / 2^width

An ambiguous match is only one more erasure. `choose_short_id_bits` assumes 5% misses and
max(600,000, 2n) unrelated entries, takes P(equal length) from the block's own lengths, and returns
the lowest width with P ≤ 0.5%. It takes 0.08 ms.

| Block | Collision entropy of the lengths | Width | Manifest |
| --- | --- | --- | --- |
| Lognormal, fixed width | 8.44 bits | 48 | 1,089,493 B |
| Lognormal | 8.44 bits | 32 | 789,493 B |
| BCH 556034, 166,739 transactions | 1.01 bits | 39 (from the formula) | |
| One length | 0 | 40 | |

A constant 32 bits was rejected: the real block's lengths are nearly all equal, so the formula gives
it 0.6 false matches per node. Nodes share misses and pool entries, so false matches are correlated;
a rare block has one at many nodes. That is why they are located without a round trip
([reconstruction.md](reconstruction.md)).

## Length coding

| Encoding before zstd | Lognormal, B | BCH 556034, B |
| --- | --- | --- |
| Order-0 entropy | 164,800 | 22,027 |
| Three byte planes, level 1 (first version) | 183,359 | 30,486 |
| The same, level 3 | 181,896 | 29,022 |
| The same, level 1, minimum match 7, smallest hash table | 181,112 | 30,873 |
| The same, level 19 (163 ms) | 173,570 | 20,524 |
| Ogg lacing (255, 255, ..., remainder), one frame | 169,286 | 30,487 |
| Ogg lacing, first bytes in their own frame | 165,776 | 30,433 |
| **Saturating byte, then varint excesses in their own frame** | **170,740** | not measured |

Wrong guess: that zstd's match finder caused the planes' 11% excess. Restricting it gained 1%; the
planes lose the correlation between the two bytes of a length. Lacing is 5 kB smaller than the
chosen coding, but its uncompressed size grows with the block's bytes, which breaks the manifest's
size limit of 12 B per transaction as a guarantee.

## Check values

**Problem.** Identifying a transaction among 600,000 takes about 20 bits, but short ID and length had 40. The rest only made
false matches rare.

| Option | Result |
| --- | --- |
| IDs of 22 to 24 bits, with lengths and further bits coded | Not built: about 550 kB by calculation. The wrong guess was that lengths are overhead; their 9 bits also serve as 8.4 ID bits. |
| Short IDs alone, with errors corrected in the body's code | Not built: 1.3% of matches are ambiguous, which erases 420 kB, and the correction follows the last symbol |
| A fixed amount of coded check bits | Not built: it fails above its miss rate |
| **16-bit IDs, lengths, and 16 further bits in their own code, continued among the body's symbols** | 527 kB, and 1 body symbol in 73 |

A receiver needs one repair element for each missing or ambiguous transaction and two for each false match, of which there are
about 100. Matches enter the block only after that decoding, so the body's decoder is prepared once. The remaining risk is that
of the former 32 bits. A pool of 3.6 million entries would double the required symbols, by calculation, so the producer widens
the IDs with its own pool.

This change alone, on the stream of version 0.2.0 (400 simulated nodes, scale 1, four seeds):

| | Median t95, ms | Wire ratio |
| --- | --- | --- |
| 789 kB | 664, 606, 621, 603 | 1.49 to 1.65 |
| 527 kB | 633, 590, 601, 576 | 1.37 to 1.54 |

Building the manifest takes about 6 ms instead of 3, which those runs did not yet charge.
