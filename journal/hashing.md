# Hashing

## Problem

The producer hashes 150,000 transactions and their Merkle tree before it can sign the header. Each receiver
hashes the tree again and computes a short ID for its whole pool. The messages are short, so library overhead
and instruction latency dominate.

**Decision:** keep SHA-256, and hash many messages at once with a kernel chosen at run time
(`src/crypto/sha256.cpp`). Short IDs use AES-128 CBC-MAC through OpenSSL.

## Options measured before the implementation

Times are ms of CPU on one AMD Zen 5 core.

| Implementation | Tree | Transactions |
| --- | --- | --- |
| OpenSSL one-shot `SHA256()` | 67 | 80 |
| OpenSSL EVP with a reused context | 22 | 36 |
| libsodium | 67 | 127 |
| intel-ipsec-mb, AVX-512 | 16 | 38 |
| BLAKE3, public API | 43 | 70 |
| Hand-written SHA-NI, 4 nodes | 7.9 | |
| Hand-written AVX-512, 16 nodes | 5.8 | |

No library's public API was close to the hand-written kernels. For 300,000 short IDs, SipHash-2-4 took 8.0 ms,
AES CBC-MAC 1.9 ms and XXH3, which is not a pseudorandom function, 1.0 ms.

## Results

`taskset -c 1 build/release/bin/crypto_bench`, the lowest of 5 to 7 runs, with versions alternating. **The host
was shared**, and the same program varied by up to 35% between series, so compare figures within a row of the
second table only.

| Kernel | Selected when | 150,000 pairs | Transactions, batches of 4,096 / 256 |
| --- | --- | --- | --- |
| AVX-512, 16 lanes | Level `gfni` | 6.3 | 18 / 21 |
| SHA-NI, 2 lanes | Level `avx2` with the SHA extensions | 14 | 26 / 26 |
| AVX2, 8 lanes | Level `avx2` without them | 18 | 40 / not measured |
| OpenSSL (using SHA-NI on this host) | Level `portable` | 25 | 59 / 61 |

300,000 short IDs take 1.6 ms, the hash of a symbol 0.9 µs and a signature check 53 µs.

**Roofline.** A pair is 2 compressions, so the AVX-512 kernel takes 21 ns for each. The transactions need about
600,000 compressions, or 12.6 ms, against 18 ms measured. The difference is padding, sorting, memory access and
idle lanes. Further gains must come from more cores.

## Each change

Messages are sorted by block count in windows of 1,024, so that the lanes of a call end together. A message
above 4 KiB, and the remainder of a batch, go to OpenSSL.

| Change | Transactions | Kept |
| --- | --- | --- |
| Prefetch the messages of the next kernel call | AVX-512: 26.6 to 21.1. SHA-NI: 40.7 to 27.7 | Yes |
| Pad with AVX-512 masked loads instead of copies | 21.2 to 25.5 without the prefetch; 21.1 to 21.3 with it | No |
| 4 SHA-NI lanes instead of 2 | Lowest 34.6 to 29.4, but median 35.6 to 38.7: undecided | No |

The profile showed `memcpy`, so the first guess was that padding was the cost. It was the cache misses that
sorting causes, which `memcpy` merely met first. The rejected kernel is
`experiments/sha256_masked_loads/masked_loads.patch` (`git apply` it).

## Instruction sets and the linker

A file compiled with `-mavx512bw` also compiles each inline library function that it uses, and the linker may
give that copy to every caller. The kernels therefore use only internal linkage and plain structs. The test
`kernel_symbols` fails if a kernel object defines a weak function.
