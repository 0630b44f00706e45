# The packet path

**Problem.** The network thread cost 46 of a node's 180 ms per block, and its hop delay had a p99 of 4 to 6 ms.
Each symbol passed one callback chain and three copies. The daemon and the simulator had different loops, and six
places decided whether the host was overloaded.

**Method.** Release builds, `perf record -e cpu-clock` from each publish call to its t95, in ms per node and block.
"Idle" is `targets/node-cost.toml` with 12 processes, and "saturated" is `stand-in-1000.toml` with 250. Both ran on
8 cores of a Xeon virtual machine whose other cores were busy, so equal runs differ by up to 20%. Small effects are
therefore given as counts, or relative to the workers' time in the same run. "EPYC" is an otherwise idle 32-core host.

| Network thread at the start, idle | ms |
| --- | --- |
| Own code | 15.5 |
| Kernel: 780 wake-ups, 1,200 messages for 3,000 packets | 12.3 |
| OpenSSL: AES-GCM, its parameter lookups, and SHA-256 | 11.4 |
| libc | 4.5 |
| Signatures | 1.7 |

## Each step alone

| Step | Effect | Decision |
| --- | --- | --- |
| `PacketBatch`, `SendScheduler`, `AckReport`, `NodeLoop`, `HostLoad` | 46.6 to 45.6 ms | Kept for its structure. It removes fault F3. |
| The stream authenticates and returns runs | 45.6 to 45.5 ms | Kept: the later steps need it |
| Encryption in place, with Intel's IPsec library | 45.5 to about 37 ms; the cipher takes 1.9 | Kept. ARM and older x86 CPUs use OpenSSL. |
| A pacer quantum of 20 kB instead of 5 | 740 messages instead of 1,200, with the steps above; about 1 ms | Kept, see rate-control.md |
| Runs of 16 instead of 4 | Idle: 750 messages instead of 765. Saturated: 604 instead of 726. Simulated t95 is 5.5 ms worse already at about 10 (400 nodes). | Only under overload |
| The next descriptor and a status trail a run | Idle: no fewer messages. Saturated: 604 instead of 771, in one run each. | Kept |
| At least 0.5 ms between wake-ups for dense traffic | 3 ms at 0.6 ms. On EPYC, 10 to 32 ms of the whole node against 0.25 ms. Simulated t95 is 3 ms worse. | Kept |
| 5 ms between wake-ups | A further 10 ms | Rejected: five times the hop delay's target |
| A time slice of 0.3 ms for the network thread | Hop delay p99 from 1.2 to 0.4 ms (4 nodes, without batching). The emulator's lateness p99 fell from 3.2 to 0.4 ms with the same slice. | Kept |
| The same slice when saturated | 280 wake-ups instead of 190, and 9% more CPU time | The slice is the default under overload |
| A slice of 0.1 ms | No difference on EPYC | Rejected |
| A timing wheel in the emulator | Its user time from 4.3 to 2.8 ms, saturated, while the host was about a fifth faster | Kept |
| Link-time optimisation and `-fno-plt` | 1.5 ms | Rejected: every test program would link slowly |
| Pinning the thread to its core during a block | 1.7 ms | Rejected: it could not leave a core that the ledger takes |
| No `run_in_parallel` threads under overload | 2 of 33 ms of the workers, saturated | Rejected: beside a busy ledger, fewer threads get a smaller share |
| Slices of 25 to 100 ms for workers, so that nodes finish in turn | The median node verified 300 ms earlier in one run, and not in two others | Rejected |

`experiments/wakeup_variants` has the last three.

## What remains

The thread now takes about 0.6 of its former time, not 0.5. Our guess was that long runs would be the largest lever. They
are not: a relay forwards what has arrived, and symbols arrive at the rate of its parents' uplinks. With 0.5 ms between
wake-ups, a node wakes 730 times per block, 565 times for about four symbols. A wake-up costs 27 µs, so wake-ups are half
of the thread's time. Its own code runs about 15 million instructions per block in 13 ms, and 46% of consecutive
samples are on different cores: the time goes into cold caches. Fewer wake-ups would need a longer hop delay, so those two
targets exclude each other on these hosts.

The simulator now has the daemon's timer slack and batching. That alone makes its t95 about 5 ms longer on 400 nodes,
although the daemon had the slack before.

## The whole node

Against version 0.3.0 on EPYC with AVX2, the node takes 0.66 of the CPU time; docs/performance.md has the runs, and
reconstruction-passes.md the other threads. The stand-in stays above 3 s. A node and its share of the emulator need about 80 ms, so
the cores are busy for 2.5 s. All nodes then finish together, and the disk needs another second for the recovered bytes.

A first version of the longer CPU measurement ended when no node had got the block for 3 s. On a host that had lost its cores
to other tenants, it reported 55 ms for blocks that took up to 14 s.

## The question for more machines

The planner and rate control were tuned on at most 1,000 nodes. Do the rows of 8,000 nodes hold? Their 30 simulations need
200 GB, so they ran on ten machines. They do: no median is worse, and the headline went from 583 to 572 ms.
