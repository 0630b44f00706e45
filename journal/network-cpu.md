# CPU time of the network thread and the emulator

## Problem

Runs with 32 processes per core were limited by the host. 64 nodes at scale 16 on 2 cores cost 52 ms of CPU per node and
block, where about 15 ms would fit: 53% in the network thread and 12% in the emulator. Uplink estimates fell to 0.33 (p5).

## Roofline

A node at scale 16 sends about 500 packets per block and receives as many. With warm caches, a send costs 3.9 µs in the
kernel, the transport 0.3 µs for both ends, and a symbol's hash 0.84 µs. Assuming 1 µs per receive call and 1 µs per DTLS
record, that is about 4 ms per block, without signatures.

The profile is flat: kernel 32%, OpenSSL 26% (with handshakes), own code 21%, libc 12%, libsodium 7%. Functions of a few
instructions, such as `__errno_location`, rank high, which suggests cache and TLB misses; the virtual machines have no
counters to prove it. Forcing a minimum interval between wake-ups separates the two costs (16 nodes on 2 cores):

| Interval | Wake-ups per node and block | Network thread, ms | t95 of blocks 1 and 2, ms |
| --- | --- | --- | --- |
| None | 585, 609 | 35.7, 35.7 | 492 to 517 |
| 3 ms | 265, 273 | 26.6, 26.9 | 514 to 530 |
| 6 ms | 176, 180 | 20.6, 22.9 | 542 to 553 |

A wake-up costs about 33 µs. The remaining 16 ms are four times the roofline. A fixed interval costs latency, so it was
rejected.

## Each option alone

Variants ran at the same time on separate cores of a 32-core virtual machine, in two batches of 2 and 3 runs. The second
batch kept node data on tmpfs, because the variants otherwise waited for each other's fsync. The first 64-node run of
each batch is left out: its compute threads took two to three times as long, probably for the first use of the machine's memory.
Figures are thread CPU ms per node and block. "64/2" is 64 nodes on 2 cores; the scale is 16 unless stated.

| Option | Run | Without | With | Decision |
| --- | --- | --- | --- | --- |
| Timer slack of 2 ms | 16/2 | 27.8 to 29.1 | 22.7 to 23.6 | Kept: 1.5 packets, at most 2 ms. No gain at 64/2 |
| Interval of 8 scheduling delays, at most 6 ms | 64/2 | 21.7 to 23.5 | 22.0 to 22.2 | Too short: the run queue already batches as much |
| 16 delays, at most 12 ms | 64/2 | 21.7 to 23.5 | 18.0 to 19.4 | Kept with 8 delays, which hardly affects 16/2 |
| Emulator interval 1 ms instead of 0.1 | 16/2, emulator | 15.5, 16.1 | 9.1, 9.4 | Kept: one packet of the fastest uplink, 0.25 to 1 ms |
| Emulator interval 0.25 ms | 8/8, scale 1, emulator | 66 to 68 | 52 to 56 | The network thread also saves 9% |
| Nodes' nice increment 14 instead of 10 | 64/2, one run | 29.9 | 24.0 | Emulator lateness p99 fell from 185 to 18 ms |
| 19 instead of 14 | 64/2 | 22.0 to 22.2 | 17.7 to 19.2 | Kept from 12 nodes per core; lateness 4 to 5 ms |
| Compute threads at the network thread's priority | 64/2 | 22.0 to 22.2 | 16.9 to 17.8 | Not in the daemon; nice 19 has the same effect |
| Pacing quantum of 4 ms | 16/2 | 27.8 to 29.1 | 24.4 to 25.9 | Rejected: the slack gains more and delays less |
| `SCHED_BATCH` for nodes | 16/2 | 27.8 to 29.1 | 25.9 to 26.3 | Rejected: hop delay p99 rose from 3 to 4 or 5 ms |
| No address randomisation (`setarch -R`) | 16/2 | 27.8 to 29.1 | 25.5 to 27.5 | Rejected: no deployment runs so |
| Scheduler slice of 0.3 ms | 8/8, scale 1 | 89 to 94 | 90 to 97 | Rejected: hop delay improved only at 16/2 |
| `SCHED_IDLE` for compute threads | 8/8, scale 1 | 89 to 94 | 103 to 109 | Rejected: hop delay p99 fell from 6 or 8 to 4 ms, but t95 rose by 5% |
| Empty the socket before running timers | 8/8, scale 1 | 89 to 94 | 85 to 91 | Within the noise |
| `M_TOP_PAD` of 16 MB | 8/8, scale 1 | 89 to 94 | 88 to 94 | No gain, 30 MB more memory |
| Link-time optimisation and `-fno-plt` | 16/2, one run | 35.7 | 35.7 | No gain |
| Emulator reads its sockets once per ms | 12/8, scale 1, emulator | 73, 75 | 72, 72 | Within the noise |

`experiments/wakeup_variants/variants.patch` selects these variants by environment variables. It was written for the code before
`WakeupLimiter`. Hashing a symbol without OpenSSL's EVP layer takes 837 instead of 865 ns, which is negligible in a run.

A longer emulator interval only adds delay, half of the interval per hop on average. The lateness p99 of the 4-node run
below rose from 0.3 to between 1.3 and 3.4 ms, which the interval does not explain; the cause is unknown.

## All changes together

Three alternating runs after one warm-up, four blocks each, two seeds at scale 16. Node data was on tmpfs, so these t95
values compare the two versions and are no result for the relay. CPU is that of the whole node process.

| Run | CPU ms per node and block | t95, ms | Emulator, % of the cores | Hop delay p99, ms |
| --- | --- | --- | --- | --- |
| 64/2, before | 26.1 to 28.5 | 913 to 1,311 | 12 to 13 | 12 to 15 |
| 64/2, after | 19.4 to 21.4 | 769 to 953 | 13 to 14 | 40 to 60 |
| 16/2, before | 35.4 to 41.0 | 475 to 647 | 17 to 18 | 2.5 to 8 |
| 16/2, after | 29.0 to 31.5 | 484 to 652 | 8 to 10 | 1.5 to 4 |
| 8/8, scale 1, before | 239 to 242 | 440 to 568 | 12 | 6 to 8 |
| 8/8, scale 1, after | 223 to 225 | 433 to 556 | 9 | 5 to 6 |
| 4/16, scale 1, before | 227 to 238 | 373 to 480 | 3 | 4 |
| 4/16, scale 1, after | 210 to 219 | 365 to 476 | 2 | 4 to 5 |

At 64/2 the emulator's lateness p99 fell from 71 to 110 ms to under 4 ms: the wait for a core now appears as hop delay.

## Stalls in the transport

Virtual time, 6 and 50 Mbit/s, bursts of 700 ms, 6 seeds.

| Fault | Cause | Fix | Before | After |
| --- | --- | --- | --- | --- |
| The estimate collapsed if the network stalled for 200 of every 250 ms | A train that straddles a stall has a lower envelope with the stall's slope. At so low a rate it counted as long enough | Discard a slope that one pause dominates | Lowest 0.03 | Lowest 1.00 |
| Sender stalls of up to 30 ms left the uplink idle | The pacer made up for only 8 ms | 30 ms | 56 to 58% used | 93 to 94% |

Wrong guess: stalls were expected to cause spurious losses. The reported loss stayed below 0.01% for stalls from 10 to 300 ms.

## Hop delay

Hop delay p99 at scale 1 was 4 to 20 ms even with 4 cores per node, at a median of 0.1 ms. We suspected the
run queue, but `perf sched` showed at most 2 ms there. It also showed the network thread blocked in
`mprotect`: glibc grows a thread's arena by one allocation at a time, and each call waits for the address
space lock while the workers fault in pages. With 4 nodes on 16 cores and 2,500 pool insertions per second:

| `M_TOP_PAD` | Hop delay p99 in each run, ms | Peak RSS, MB |
| --- | --- | --- |
| Default | 10, 8, 6 | 336 |
| **8 MiB** | 0.8, 0.8 | 346 |
| 16 MiB | 0.8, 0.8 | 361 to 370 |
| 32 MiB | 1.0, 0.8, 0.8 | 361 to 382 |

## Open

- The aim was a factor of 2 to 3. The gain is a factor of 1.25 to 1.35 for a node at scale 16, and 1.07 at scale 1.
- The cost per packet is unchanged. Protecting records outside libssl would shorten that path, but means maintaining a record layer.
- On a 2-core host that was also compiling, noise hid every effect above.
