# Which machines were used

Builds and correctness tests ran on 2 cores. Timings, 1,000 processes, 8,000 simulated nodes, the random
seeds and the power losses ran on one virtual machine with 32 cores.

That host left one question that only several machines can answer: **what is t95 for 1,000 or more real
processes when they share neither a disk nor a core?** With 1,000 processes at scale 16, the median node
had verified the block after 1.2 s and t95 was 2.2 s, because all nodes share 32 cores and one disk. The
stand-in with real link rates needs about 100 GB of memory for 1,000 nodes.

## The questions for several machines

The testnet can now span hosts (several-hosts.md). These questions remain after the runs on 32 cores:

1. What is t95 for 1,000 processes with 32 MB blocks at real link rates, with and without faults, and does the
   simulator predict it within 15%? They need several hundred gigabytes of memory.
2. Do 8,000 processes keep promises 1 to 4? One host has neither the memory nor the process IDs.
3. On how few hosts does the stand-in finish within 3 s? On one, 1,000 plain writers alone take 2.2 to 3.1 s.
4. On 20 machines behind Linux token buckets, does the uplink estimate survive 20 ms of ordered jitter and
   symmetric lines, and does the simulator predict the median t95 within 15%? One host's kernel has no netem,
   and 20 nodes at full rate would share its cores and disk.

The first question sets the size. A block costs a node about 200 ms of CPU time with its share of the
emulator, nearly all within 400 ms. A host of 8 cores stays below 80% with 13 nodes, so it takes 80 hosts.

## The answers

The hosts were virtual machines with 8 AMD EPYC cores (GFNI) and 32 GB, 2 ms apart. Their network runs through
tunnels that use their cores, and their speeds may differ by a factor of two. The programs are those of aa5ebdd.
No run violated one of promises 1 to 4. The independent checker read the first three histories, and agrees.

| Scenario, seed | Nodes, scale | Hosts | t95 median / worst, ms | Simulator | Busiest host's CPU | Lateness p99, ms | Clock error, ms |
| --- | --- | --- | --- | --- | --- | --- | --- |
| `full-size-1000`, 7101 | 1,000, 1 | 80 | 833 / 894 | 523 / 558 | 77% | 9 | 2 |
| `full-size-1000-faults`, 7102 | 1,000, 1 | 80 | 1,903 / 2,661 | 760 / 1,223 | 89% | 14 | 2 |
| `scaled-8000`, 7103 | 8,000, 16 | 80 | 1,026 / 1,190 | 654 and 633 for its first two blocks | 87% | 33 | 19 |
| `full-size-1000`, 7104 | 240, 1 | 40 | 584 / 635 | 457 / 629 | 69% | 4 | 2 |
| The same | 120, 1 | 40 | 480 / 547 | 444 / 472 | 58% | 3 | 2 |

The targets of 700 ms and of 15% between the modes were missed at 1,000 nodes. Sizing the hosts by their mean
CPU use was a wrong guess, because all nodes of a host match and decode at the same moment. The median node had
its manifest after 367 ms, against 362 in the simulator. The stages after it depend on the host:

| Nodes per host | 12.5 | 6 | 3 | Simulator: 4 cores per node |
| --- | --- | --- | --- | --- |
| Manifest to matched, ms | 205 | 63 | 31 | 24 |
| Last symbol to decoded, ms | 97 | 38 | 8 | 5 |
| Simulator's median t95 against that of processes | -37% | -22% | -8% | |

1,000 nodes at three per host would take 334 hosts. We did not run that.

These are the worst t95 values, in ms, of three consecutive runs with 1,000 processes:

| Scenario | Hosts | Worst t95 | `concurrent_save_ms` |
| --- | --- | --- | --- |
| `stand-in-1000`, scale 1 | 4 | 7,314, 7,541, 7,344 | 656 to 844 |
| | 6 | 5,175, 5,195, 5,438 | 367 to 479 |
| | 8 | 3,664, 3,771, 4,264 | 316 to 585 |
| | 12 | 3,367, 3,827, 3,502 | 245 to 291 |
| | **16** | **2,380, 2,053, 2,097** | 202 to 249 |
| | 22 | 1,799, 1,681, 1,763 | 194 to 211 |
| `scaled-1000-faults`, scale 16 | 2 | 4,292, 4,518, 3,955 | 508 to 597 |
| | **4** | **2,492, 2,489, 2,568** | 297 to 346 |

The cores set these counts, not the disks: the busiest host was 89 to 98% busy in every run. On 16 hosts the
nodes' own CPU time, 122 to 138 ms each, accounts for about 1 s. The rest is the emulator, the tunnels and the
differences between hosts, which we did not measure separately.
