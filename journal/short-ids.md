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
