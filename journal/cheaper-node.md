# A cheaper node

**Problem.** A block cost a node 179 to 290 ms of CPU time. For 1,000 processes to hold one within 3 s on
32 cores, a node and its share of the emulator may use at most 96 ms.

**Method.** `perf record -e cpu-clock` on a 32-core AMD EPYC virtual machine, summed by thread from the first
publish call on. The build was clang `-O1` with debug checks, and most small runs shared the machine with
simulations, so equal runs differ by up to 25%. CPU figures are ms per node and block.

## Roofline

Warm costs come from `net_bench` and [network-cpu.md](network-cpu.md).

| For one symbol received and one sent | µs |
| --- | --- |
| Kernel: a send without GSO, and an assumed 1 µs to receive | 4.9 |
| Encrypt and decrypt | 2.0 |
| Hash, transport | 1.1 |
| Total | 8 |

A block needs about 2,400 symbols, which gives 19 ms, or 45 ms with 25 ms of kernels. The measured cost was
19 µs per pair, with a flat profile: a wake-up handles four or five packets with cold caches. The number of
packets is therefore the largest lever, and it belongs to the stream.

## First accesses to memory

The first profile of 1,000 processes had 40% of all samples in the kernel's page zeroing. This machine returns
free pages to its host, so a fresh megabyte costs about 4 ms, even with huge pages. The prefaulter
reserved buffers by size class for 5% misses, so at 47% most of its reservations had the wrong class, and
the symbols went into a per-thread heap that nothing had touched.

Buffers of up to 12 MiB now share one first-fit arena, all threads share one heap, and both are made resident
in advance. Page zeroing on the network thread fell from 13.6 ms in the first 3.7 s of a block to 1.4 ms in
the whole block, and from 9.9 to 0.2 ms with 32 MB blocks. Three blocks of the stand-in now fit 62 GB with
9 GB to spare. With 16 nodes on recently used memory, switching the additional reservations off changed
nothing, so the gain is specific to memory that the host must first supply.

Not built: moving resident pages between buffers with `mremap`, which takes the address space lock, and
leaving the buffers to `malloc`, where small allocations would split the free ranges.

## Record protection

| Encrypt and decrypt, `net_bench`, busy 2-core host, median of 3 | libssl | Exported keys and EVP |
| --- | --- | --- |
| 40 B | 2.3 µs | 1.3 µs |
| 1,195 B | 2.4 µs | 2.0 µs |
| Network thread, 8 nodes, 32 MB, two runs | 90, 79 ms | 88, 70 ms |

Exported keys were kept, though the gain in a node is within the noise; they also allow a replay window that
tolerates jitter. We expected to save 12 ms, but EVP's parameter lookups remain, and OpenSSL 3.0 has no call that
protects several GCM records at once. Wire version 1 still uses libssl.

## Batching wake-ups

| Minimum interval, 8 nodes, 32 MB, two runs | Wake-ups | Network thread | Hop delay p50 / p99, ms |
| --- | --- | --- | --- |
| **None** | 1,365, 1,309 | 85, 90 | 0.1 / 0.6, 2.5 |
| 0.5 ms | 968, 974 | 88, 70 | 0.4 / 1.5, 1.0 |
| 1 ms | 635, 662 | 76, 72 | 0.8 / 3.0, 1.5 |

A fixed interval would spend the whole hop delay target for about a sixth of the thread's time, and was
rejected. The adaptive one stays. Its limit rose from 12 packets to 48, because 12 packets take less than the
1 ms threshold at real rates, so it never acted there. That permits 2.4 ms per hop at 200 Mbit/s, but only
while the mean wait for a core exceeds 0.27 ms. The loop also reads up to 256 packets before it runs timers.
In one run each of 1,000 processes, these two changes with a larger reservation gave a wire ratio of 1.62
instead of 2.19 and a t95 of 6.6 instead of 8.1 s. They were not measured separately.

## Threads

Handshake steps moved to one thread of their own; their effect on hop delay was not measured. Limiting
`run_in_parallel` to 4, 2 and 1 threads gave 98 to 111, 90 to 107 and 77 ms of compute, against 109 with 8.
Only one thread gains clearly, and it would delay every block, so the limit stays at 8.

## Result

Release builds of 0.2.0 and 0.3.0 alternated on 32-core hosts with AVX2, which keep their memory. The figures
include the changes to the stream and the transport. Other tenants disturbed about half of the small runs.

| Figure | 0.2.0 | 0.3.0 | Target |
| --- | --- | --- | --- |
| CPU, 4 nodes with pool insertions, six runs | 183 to 343 ms | 173 to 317 ms | 110 ms |
| Hop delay p99 in the same runs | 2.5 to 15 ms | 2 to 25 ms | 1 ms |
| Resident beyond the pool, median / largest of 16 nodes | 169 / 232 MB | 156 / 191 MB | 148 MB |
| `stand-in-1000`, median t95 of each run | 8.1, 5.5, 6.8 s | 5.4, 4.7, 5.5 s | 3 s |
| `scaled-1000-faults`, worst t95 of each run | 2.78, 2.72, 2.88 s | 3.13, 2.99, 3.41 s | 3 s |

Every target is missed, and the last row is a regression: its wire ratio rose from 1.44 to 1.64.

- The CPU time at scale 1 has hardly changed. In the profile, matching and decoding took more than the network
  thread, and page faults probably cost little on a host that keeps its memory.
- 1,000 plain writers needed 2.3 to 10.5 s to save 5 MB each, but the CPU alone also misses 3 s: the median node
  verified the block after 3.5 to 4.3 s.
- In the stand-in, the fifth percentile of the uplink estimates fell from 0.99 of the true rate to 0.19. The two
  large scenarios together take 46% more CPU time. In a profile of an earlier build, the network threads stayed
  busy between start-up and the first block, probably with repeated probes.

## Version 0.6.0

The stand-in with 130 nodes on five saturated cores and blocks 6 s apart, in alternating runs of the seeds 380431 to 380433:

| | 0.5.0 | 4f56df9b |
| --- | --- | --- |
| CPU time per node and block, ms; the roofline is 30 | 39.7, 44.4, 41.0 | 44.8, 47.0, 41.1 |
| Median t95, ms | 1,374, 1,442, 1,237 | 1,407, 1,509, 1,321 |
| Worst t95, ms | 1,394, 1,554, 1,613 | 1,518, 1,657, 1,429 |
| Iterations of the network loops, thousands | 387, 344, 401 | 671, 667, 671 |
| Fifth percentile of the uplink estimates over the true rate | 1.00, 1.00, 1.00 | 0.36, 0.83, 1.00 |

So the CPU time is 6% higher and the median t95 5%. The further iterations do not grow with the idle time; their cause was not traced, nor that of the low estimates. The pool log stayed off.
