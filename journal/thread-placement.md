# Getting a share of two busy cores

**Problem.** On [separate machines](separate-machines.md), computation takes 270 of the 1,010 ms of a 33 MB block, and 118 of them precede the header. In the simulator, a
free match gains at most 12 ms and a free decoding 24, but the producer's time counts in full. Profiles of these stages are flat, so the question was how much of the cores they get.

**Finding.** Two threads for each core should get two thirds of them. A sample of both cores during a publish call showed a third, for three reasons:

1. **All of the node's threads were on one core,** and the other ran only its busy process for 100 ms. Without an idle core, Linux wakes a helper beside its caller.
2. **A waking thread waited for the end of the busy one's slice,** up to 3 ms, at each of the many handovers.
3. **The ledger and the API thread took turns** at a socket buffer that starts with 128 kB, and each turn had that wait.

**Method.** `tools/measure_pair.py --block-mb 32 --busy-count 1 --mbps 400`, with the leaf on the producer's cores. One program had a switch for each change. The figures are
medians in ms of 27 blocks in three alternating runs, on a host with a load of 60 to 85. The ranges were about a third of the medians in each direction.

| Whole list; handles | Publish call to signed header | Manifest to verified | The receiver holds the block |
| --- | --- | --- | --- |
| Before | 71; 47 | 85; 85 | 214; 197 |
| Helpers bound to each core, and a socket buffer of 16 MiB | 56; 39 | 81; 79 | 198; 178 |
| **The same with a slice of 1 ms** | **51; 35** | **72; 72** | **184; 167** |
| The same with a thread for each MiB instead of each 4 MiB | 50; 34 | 75; 70 | 185; 169 |

**No change gains alone,** which is why [busy-cores.md](busy-cores.md) rejected the slice. In 16 to 32 blocks of whole lists, the header took 63 to 65 ms without a change, 66 with
bound helpers, 61 with the buffer, 63 with the slice, and 66 with bound helpers and the slice. Four unbound threads for each core gave 64, and four bound ones 67.

On 96 separate machines, with other changes, the first header of four 33 MB blocks took 163, 95, 97 and 88 ms against 160, 117, 170 and 123.

**The slice costs a saturated host.** With 60 nodes of the stand-in on four cores, it raised the CPU time by 2 to 16% in eight of nine pairs of runs. An overloaded node therefore uses the
kernel's default, which gave 66.6 and 66.7 ms against 66.2 and 64.6.

The gain may be smaller on a machine with only two cores, whose kernel balances them sooner and has a default slice of 1.4 ms.

The producer's lookup of its references also took four threads while its manifest was being built. It now has one; that was not measured alone.

## What else failed

| Attempt | Result |
| --- | --- |
| Hash Merkle nodes between the gather's prefetches; a microbenchmark of 320 MB | 161 to 189 ms against 158 with AVX-512, and 159 to 218 against 166 with SHA-NI. A prefetch that finds the miss queue full stalls the later instructions too. |
| Wake the network thread every 1 or 1.5 ms instead of 0.5 | 332 and 316 ms against 320 for 320 MB. The sender's quantum of 4 ms already leaves only 1,450 wake-ups. |
| One core instead of two for the receiver, to test whether threads cost CPU time | 1,451 ms, within the range of two cores |

## The hop delay

Its p99 is 5 to 12 ms on two busy cores without loss, and 60 to 200 ms on separate machines. The metric ends before the pacer, but includes a symbol's wait for its descriptor.
`machines/operators.toml`, simulated with 1% loss, one seed and 16 blocks:

| Sent twice | Symbols that wait for over 8 ms | Mean t95, ms | `wire_bytes_ratio` |
| --- | --- | --- | --- |
| **Nothing** | 0.99% | 876 | 1.500 |
| The manifest's descriptors | 0.80% | 879 | 1.498 |
| The descriptors that directly precede their symbols | 0.85% | 882 | 1.514 |
| All descriptors | 0.43% | 891 | 1.514 |

Nearly all of those waits exceed 25 ms, because they last until a retransmission. About 0.3% of the symbols wait for an announcement instead. So the p99 lies at the edge of this
group, and measures the loss rate. Duplicates would move it out, but do not shorten t95: to the code, a late symbol is one more erasure. They were rejected, and
`/v1/diagnostics` now reports the group as `deferral_delay`.

On the separate machines, 1.19% of the symbols were in that group, with a median of 200 ms. **The others had a median of 2 ms, but still a p99 of 60.** That is not explained. The likely cause is
that the network thread needs more than its quarter of a core beside two workers and a busy thread: the pair has a p99 of 25 ms with 1 Gbit/s and two busy threads on each core.
