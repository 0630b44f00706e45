# Measurements of versions 0.1.0 and 0.2.0

[testnet.md](../docs/testnet.md) defines t95, scale and `wire_bytes_ratio`. `run NAME` and `simulate NAME` stand
for `blockrelay-testnet run scenarios/NAME.toml --output-dir DIR`, and `KEY=VALUE` for `--set KEY=VALUE`.
Nodes use their default settings. Unless stated, the host is a virtual machine with 32 AMD EPYC cores
(GFNI), 64 GB and one virtual disk. The host has other tenants, and its CPU times vary by a factor of two.
Figures are from version 0.2.0. The plots, and figures marked †, are from 0.1.0, which
[relays a new block equally fast](#against-earlier-versions).

## 8,000 simulated nodes, scale 1

The [simulator](../docs/simulator.md) charges measured CPU and disk times. A block takes about 130 s on one core,
in 4.5 GB. The 20 blocks are `simulate parvane-8000` with `workload.block_count=2` and seeds 1101 to 1110;
seed 1110 adds `workload.producer_selection=slowest_uplink`.

| Protocol | Blocks | Median t95 | Worst t95 | Slowest node | `wire_bytes_ratio` |
| --- | --- | --- | --- | --- | --- |
| Target | 20 | 0.7 s | 1.0 s | 2 s | 1.5 |
| `rateless` | 20 | **727 ms** | 846 ms | 1,007 ms | 1.43 |
| `--protocol compact`, seeds 1101 to 1103 | 6 | 3,729 ms | 4,066 ms | 4,663 ms | 1.40 |
| `--protocol full --observation-timeout-s 180`, seed 501 † | 1 | 39.7 s | 39.7 s | 73.1 s | 12.7 |

![Coverage over time](plots/coverage.png)

The median node reaches each stage at these times. The median floor is 486 ms.

| Stage | Producer has hashed | First symbol | Manifest | Matched | Last symbol | Decoded and verified | Saved | Event |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| ms | 31 | 227 | 460 | 481 | 640 | 646 | 668 | 669 |

Each of the following is one run with `seed=503`, `network.node_count=8000`, `network.scale=1` and one
block, to which the faults and forks are moved. Killed nodes do not restart.

| Case | Scenario | Worst t95 | Target |
| --- | --- | --- | --- |
| 1% loss in bursts of 4; a second block after 60 s | `parvane-8000` | 758 ms (median 743) | 1.0 s (0.7 s) |
| 10% crash 300 ms after the publish call | `crash` | 802 ms | 1.1 s |
| 10% withhold | `withhold` | 770 ms | 1.1 s |
| 10% corrupt | `corrupt` | 763 ms | 1.1 s |
| Two competing blocks | `fork` | 964 ms | 1.1 s |
| All four at once | `combined-faults` | 2,230 ms | 2 s |
| Five of the producer's peers withhold | `faulty-producer-peers` | 1,112 ms | 2 s |
| 30% misses; producer of 136 Mbit/s | `parvane-8000` | 1,567 ms | 2 s |
| 128 MB, 600,000 transactions; the same producer | `parvane-8000` | 1,762 ms | 2 s |

If pools lack the whole block, t95 is 2.8 s for 64 nodes and a producer of 170 Mbit/s (`simulate default` with
`seed=601`, `network.node_count=64`, `workload.miss_percent=[100.0,100.0]` and two blocks 10 s apart).

## Processes

All nodes share the host's cores and disk. "Verified" is the median node's time before its save, and
"Disk" is `concurrent_save_ms`: the time for as many plain writers to save one block each. The seed is 811.

| Command | Nodes | Scale | Median t95, ms | Worst, ms | Verified, ms | Disk, ms |
| --- | --- | --- | --- | --- | --- | --- |
| `run scaled-64` | 64 | 16 | 595 | 616 | 535 | 75 |
| The same with `--protocol compact` | 64 | 16 | 2,048 | 2,249 | 1,517 | 72 |
| `run scaled-1000` | 250 | 16 | 795 | 890 | 517 | 282 |
| The same | 500 | 16 | 1,350 | 1,426 | 754 | 511 |
| The same | 1,000 | 16 | 2,209 | 2,493 | 1,207 | 716 |
| `run scaled-1000-faults` | 1,000 | 16 | 2,914 | 3,502 | 1,207 | 1,049 |
| `run stand-in-1000` | 100 | 1 | 752 | 822 | 560 | 214 |
| The same | 350 | 1 | 3,078 | 4,365 | 2,423 | 761 |
| The same, three runs of one block on the [AVX2 host](#against-earlier-versions), seed 831 † | 1,000 | 1 | 6,683 | 10,305 | 4,493 | 1,773 |
| `run full-size-60` | 60 | 1 | 1,233 | 1,604 | 583 | 786 |
| `run real-conditions` | 16 | 1 | 707 | 791 | 583 | 262 |

From 250 nodes on, the shared disk and cores set t95. With 350 or more nodes at real link rates the CPU is
over 90% busy, so those rows measure the host.

The fault scenarios as they are (64 processes, scale 16, three blocks) have these worst t95 values:

| `crash` | `withhold` | `corrupt` | `fork` | `combined-faults` | `faulty-producer-peers` |
| --- | --- | --- | --- | --- | --- |
| 618 ms | 908 ms | 626 ms | 838 ms | 1,238 ms | 1,243 ms |

[protocol-transport.md](../docs/protocol-transport.md) has the figures for competing flows and for an uplink whose
rate changes.

### Simulator against processes

Median t95 of `scaled-64` (scale 16) with seed 701 and blocks every 3 s, at sizes that the host does not distort †:

| Nodes | Processes | Simulator | Difference |
| --- | --- | --- | --- |
| 16 | 558 ms | 511 ms | -8% |
| 32 | 523 ms | 521 ms | 0% |
| 64 | 558 ms | 545 ms | -2% |

## Catch-up

`tools/measure_catch_up.py run|simulate --first-seed 201` makes one of 10 nodes miss blocks at scale 1, here
with 5 seeds for processes and 20 for the simulator. [testnet.md](../docs/testnet.md) defines the columns. A wiped node
also fetches the block that it had. The targets are data within 1 s and a rate of 70%. Cells are the minimum,
median and maximum.

| Mode | Fault | Missed blocks | First data, ms | Recovery, ms | Ideal transfer, ms | Rate, % |
| --- | --- | --- | --- | --- | --- | --- |
| Processes | Kill | 3 | 140 / 195 / 317 | 1,531 / 1,959 / 2,259 | 962 / 1,256 / 1,571 | 72 / 74 / 76 |
| Processes | Wipe | 3 | 150 / 202 / 336 | 1,899 / 2,509 / 2,903 | 1,282 / 1,674 / 2,094 | 75 / 76 / 82 |
| Processes | Pause | 3 | 1 / 1 / 1 | 318 / 346 / 356 | 75 / 99 / 123 | 24 / 28 / 37 |
| Processes | Partition | 3 | 89 / 152 / 255 | 486 / 567 / 629 | 75 / 99 / 123 | 21 / 28 / 31 |
| Simulator | Kill | 1 | 145 / 211 / 406 | 720 / 1,271 / 2,165 | 321 / 549 / 1,167 | 44 / 61 / 80 |
| Simulator | Kill | 3 | 145 / 211 / 406 | 1,506 / 2,298 / 4,420 | 962 / 1,648 / 3,502 | 65 / 81 / 90 |
| Simulator | Kill | 7 | 144 / 208 / 408 | 2,943 / 4,849 / 9,846 | 2,244 / 3,846 / 8,170 | 76 / 85 / 87 |
| Simulator | Kill, 1% loss | 3 | 146 / 215 / 406 | 1,806 / 2,676 / 4,647 | 962 / 1,648 / 3,502 | 50 / 70 / 83 |
| Simulator | Kill, 1% loss | 7 | 144 / 210 / 478 | 3,378 / 5,222 / 10,064 | 2,244 / 3,846 / 8,170 | 68 / 79 / 86 |
| Simulator | Partition | 7 | 213 / 275 / 419 | 402 / 1,096 / 1,864 | 26 / 276 / 639 | 15 / 36 / 51 |

- A short transfer misses the rate, because the far peers' handshakes and the last round trip dominate it.
  [protocol-fetch.md](../docs/protocol-fetch.md) has the rate on established links.
- A paused or partitioned node keeps its pool and downloads 8% of each block. It is limited by round trips and
  by its window of six blocks, not by its links.
- The first data arrives six round trips after a dial, so it takes over 1 s if the nearest peer that has the
  block is more than about 160 ms away.

## Node count and miss rate

The simulated points below 8,000 nodes are `simulate default` with seed 601 and
`workload.producer_selection=uniform`. `tools/plot_reports.py` draws the plots from `report.json` files.

![t95 against node count](plots/node-count.png)
![t95 against miss rate](plots/miss-rate.png)

## One node

`run real-block` with 4 processes on 16 cores, scale 1, seed 821 and `workload.pool_insertions_per_s=2500`.
`BLOCKRELAY_SIMD=avx2` selects the second kernel.

| Figure | GFNI | AVX2 | Target |
| --- | --- | --- | --- |
| Median t95 | 512 ms | 515 ms | |
| Hop delay, p99 | 4 ms | 4 ms | 0.5 ms |
| CPU per node and block | 179 ms | 208 ms | 80 / 120 ms |

About half of the CPU time is the network thread's, mostly wake-ups. Beyond its pool, a receiver of 32 MB
blocks has about 140 MB resident and a producer up to about 235 MB †; the target is 148 MB.

`tools/benchmark_api.py` measures the API over one loopback connection †:

| Operation | Usual size | Ten times the size |
| --- | --- | --- |
| Insert 150,000 transactions in batches | 1,390,000/s | 552,000/s |
| Remove them in batches | 3,600,000/s | 2,130,000/s |
| Insert one per request, pipelined | 103,000/s | 94,000/s |
| Insert one per request, awaiting each reply | 8,800/s | 8,600/s |
| Publish 33 MB | 47 ms | 959 ms |
| Read it from memory / page cache / disk | 1,920 / 1,410 / 520 MB/s | 1,490 / 1,360 / 420 MB/s |
| Replay 1,000 events | 262,000/s | 269,000/s |

[storage.md](../docs/storage.md) has the start-up time.

## Against earlier versions

Median t95 in ms of three alternating process runs of each version, on a host with 32 AMD EPYC cores
(AVX2) and 128 GB. These runs have seed 841 and three blocks, 3 s apart:

| Run | 0.1.0 | 0.2.0 |
| --- | --- | --- |
| `real-block`: 4 nodes, scale 1 | 364, 338, 352 | 335, 331, 331 |
| `scaled-64`: 64 nodes, scale 16 | 671, 669, 676 | 674, 678, 670 |
| `scaled-1000`: 300 nodes, scale 16 | 733, 791, 802 | 703, 818, 798 |

The next table compares the tag `baseline`. Its first row relays the transactions of Bitcoin Cash block 556034.

| Run | `baseline` | 0.1.0 | `wire_bytes_ratio` |
| --- | --- | --- | --- |
| `real-block`: 16 nodes, scale 1, 2 cores | 1,383, 1,289, 1,713 | 1,238, 1,449, 1,590 | 2.02 to 1.90 |
| `scaled-64`: 64 nodes, scale 16, 2 cores | 959, 893, 1,078 | 722, 774, 818 | 2.81 to 2.12 |
| The same on 32 cores, seed 821 | 591, 595, 587 | 560, 561, 560 | 2.23 to 2.03 |
| `real-block`: 6 nodes, scale 1, 32 cores, seed 821 | 415, 417, 429 | 404, 400, 441 | 1.59 to 1.49 |

The gain at scale 1 is within the variation between runs.
