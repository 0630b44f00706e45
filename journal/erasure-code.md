# Erasure code

## Problem

A receiver knows about 95% of a 32 MB block, and each receiver lacks different transactions. One stream
must repair all of them. In the network model each MB of stream costs about 110 ms of t95, and each ms of
CPU before the first symbol or after the last costs 1 ms. So 0.01 of **ratio** (bytes received until
decoding is possible, divided by bytes missing) is worth about 1.8 ms at 5% misses.

**Decision:** Reed-Solomon over GF(2^16) by additive FFT, with 4-byte cells (`src/fec/reed_solomon.h`). The
random linear fountain was an option until 0.3.0. It won no comparison below, and its parameter passed through
every layer, so it is now `experiments/random_linear/`. A node still parses its announcement, refuses the stream
and fetches the block.

## Method

`taskset -c 1 build/release/bin/fec_bench` on a 2-core AMD Zen 5 VM, GCC 12. The block has 150,000
transactions with lognormal sizes (mean 213 B). Misses are independent, the receiver gets 13 of 16 stripes,
and every decoded block is compared with its source. Times are ms of CPU, the lowest of 3 to 7 runs;
versions ran alternately. **The host was shared with compilers:** medians were 1.0 to 2.1 times the lowest
run, so differences below 15% are ties. The speed-up from several threads was not measured.

## Options measured before the implementation

| Code; 5% misses | Ratio | Decode, GFNI / AVX2 | Verdict |
| --- | --- | --- | --- |
| Wirehair over whole 1,152 B rows, as in FIBRE | 5.56 | 29 | 5% of the transactions touch 27.5% of the rows |
| Wirehair over 64 B cells | 1.15 | 128 to 250 | Too slow |
| RaptorQ (liblcrq) | | 2,300, extrapolated | Too slow |
| Dense GF(256), segments of 200 rows, no feedback | 2.44 | 5 / 13 | The worst segment sets the count |
| Dense GF(256), interleaved segments of 1,600 rows | 1.50 | 22 / 69 | Built, as the fountain |
| Additive FFT, one segment, transactions padded to 8 B | 1.06 | 23 / 49 | The prototype of the default |

## Results

The four values are for 1, 5, 13 and 30% misses.

| Code | Ratio | Kernel | Whole decode | `recover_object` |
| --- | --- | --- | --- | --- |
| Reed-Solomon | 1.12, 1.06, 1.04, 1.03 | GFNI | 11, 14, 21, 37 | 1.9, 3.0, 5.4, 9.2 |
| | | AVX2 | 24, 30, 47, 67 | 5.7, 8.7, 15, 25 |
| | | portable | 119, 159, 241, 338 | 38, 58, 109, 149 |
| Its prototype, same host | 1.13, 1.06, 1.04, 1.03 | GFNI | 20, 25, 34, 60 | 3.5, 5.1, 7.1, 11 |
| | | AVX2 | 50, 60, 81, 96 | 11, 17, 23, 24 |
| Fountain | 1.97, 1.50, 1.32, 1.21 | GFNI | 12, 58, 231, 1,268 | 0.6, 3.0, 6.7, 16 |
| | | AVX2 | 31, 120, 474, 2,106 | 0.6, 2.7, 6.8, 17 |

The fountain eliminates each lane in the `add_symbol` call that completes it, so most of its elimination
(27 ms at 5% with GFNI) also falls close to the last symbol. Its decoder is 1.2 to 2.6 times slower than the
earlier measurement of the same geometry; the cause was not isolated. That does not change the choice: its
0.44 of extra ratio alone is worth about 77 ms. Its advantage is 2^31 symbols. A Reed-Solomon segment (up to
37.7 MB) has 32,768, which is 22 times the usual need.

| Reed-Solomon operation | GFNI | AVX2 |
| --- | --- | --- |
| Encode 256 / 2,048 / 4,096 symbols of 32 MB | 3.7 / 5.0 / 6.0 | 9.0 / 12 / 14 |
| The prototype, about 2,900 symbols | 9.6 | 23 |
| Encode 8,192 symbols of 128 MB (4 segments) | 20 | 55 |
| Decode 128 MB, 5% misses (ratio 1.08) | 78 | 159 |
| Decode 2 MB, 5% misses (ratio 1.20) | 1.1 | 1.8 |
| Decode a 1 MB manifest | 2.0 | 3.2 |
| Decode one transaction | 0.07 | 0.08 |

## Roofline

A 32 MB block is 250,000 vectors of 128 B. A butterfly takes about 7 AVX-512 instructions. Assuming 4 per
cycle at the nominal 2.6 GHz:

| Stage, GFNI | Butterflies per vector | Arithmetic bound | Measured |
| --- | --- | --- | --- |
| Encode 2,048 symbols | 5.5, and 1 scaled sum | 1.1 ms; copying 32 MB takes 2.0 ms | 5.0 ms |
| Recover from indexes below 2,048 | 4.5 | 0.8 ms | 3.0 ms |

In the profile, loading rows at a stride of 1,152 B takes about 40% of encoding, and correcting the scattered
erased bytes about 45% of recovery. Both stages split into 9 independent strips, which run in parallel.

## Each change

| Change | Effect | Kept |
| --- | --- | --- |
| Encode by windows of the symbol count, with row loads inside the FFT leaves, instead of one interpolation of 32,768 rows | 9.6 to 6.0 ms (GFNI), 23 to 14 ms (AVX2). The two parts were not measured separately | Yes |
| Skip the last 2 FFT layers in recovery and evaluate only erased rows; vectorize the loss locator | 5.1 to 3.0 ms, 17 to 8.7 ms. Not measured separately | Yes |
| Locators by one depth-first convolution that folds the repair half | Preparation beyond encoding: about 9 to 5 ms, with twice the lanes | Yes |
| One locator for all lanes of an object of which nothing is known | Manifest: 3.0 to 2.0 ms, 5.5 to 3.2 ms | Yes |
| Copy the cells of a run with a constant length | 0.4 ms, a tie. The guess was 2 ms of mispredicted branches | Yes |
| Fountain: wide tiles for single rows, a separate outer product, word-wise XOR | 0 to 15%, close to a tie | Yes |

### Cell size

The prototype padded transactions to cells. The product codes the transaction list as it is stored, which
saves a copy of the block, so a missing transaction erases a partial cell at both ends. To repeat the
comparison, change `kCellBytes` in `src/fec/kernel.h`.

| Cell | Ratio at 5% | Preparation, GFNI / AVX2 |
| --- | --- | --- |
| 8 B | 1.077 | 14 / 17 |
| **4 B** | 1.061 | 13 / 23 |
| 2 B | 1.051 | 21 / 35 |

From 8 to 4 B saves 26 kB, or about 3 ms of t95, for 0 to 6 ms of CPU that precedes the last symbol. The next
halving saves 16 kB for 8 to 12 ms more, and doubles the scratch memory.

### Segments

With `index % segment_count`, an even segment count would tie each stripe to a subset of the segments, and a
lost stripe would fall on them alone. Symbol `16p + r` therefore belongs to segment `(p + r) % segment_count`.
`EveryStripePrefixCoversSegmentsEvenly` checks this.

## Memory and limits

- A process builds 256 KiB of tables on first use, and at most 256 KiB of spectra.
- A Reed-Solomon segment decoder holds 1,728 B for each prepared index, rounded up to a power of two: 7 MB for
  4,096 and 57 MB for all 32,768. The highest index sets this cost, whatever the size of the object.
- An index beyond the prepared ones repeats the preparation inside `add_symbol`.
- Scratch memory is 2 MiB for each thread (up to 8 MiB at the highest indexes), and is unmapped after each call.

## End to end

Six processes at scale 1, three blocks; median / worst t95 in ms, and wire_bytes_ratio.

| Misses | Reed-Solomon | Random linear |
| --- | --- | --- |
| 1% | 410 / 498, 2.46 | 359 / 563, 2.73 |
| 5% | 410 / 720, 1.60 | 476 / 818, 1.84 |
| 13% | 629 / 1,111, 1.26 | 870 / 1,295, 1.51 |
| 30% | 938 / 2,050, 1.15 | 2,517 / 3,622, 1.31 |

At 1% the difference is within the spread between blocks. Reed-Solomon stays the default.
