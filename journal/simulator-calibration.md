# Simulating operators' machines

## Problem

The simulator gave every node four idle cores and a disk of 1,750 MB/s. It predicted 3.0 to 3.3 s for 256 MB, while
96 separate 2-core machines with a busy ledger took 11.8 s for 326 MB. Their threads waited for a core four times as
long as they ran, so any design chosen in that simulator would have optimised the wrong thing.

The harness also flattered in ways that needed no measurement to see:

| Fault | Fix |
| --- | --- |
| Only the producers that would publish had keys. | All `producer_count` have one. |
| A late block delayed the later ones, which hid every backlog. | `open_loop` |
| A modelled node reused nothing from a competitor, and no collision passed its check. | Both are modelled. |
| Pool updates were free, and a lagging network thread had an unbounded socket buffer. | 2.6 ms per MB; 1,800 packets |
| A block whose publish call got no answer was left out of the summary. | The run fails. |
| CPU time was no longer counted after 3 s if the producer had not saved its block by then. | It is counted while the call is pending. |

One remains: a pool receives its unrelated transactions before those of the block, so its newest entries are the block's.

## The model

Each thread is on one core, which its threads share by their scheduler weights. A job has a serial, a parallel and a disk part,
and waits for a thread of its pool. One set of costs serves all rows; there is no factor for a row or for busy cores.

| Step | Operators', 33 MB | 326 MB | Idle, 33 MB | 326 MB |
| --- | --- | --- | --- | --- |
| Measured t95, ms | 1,180 | 11,800 | 730 | 7,100 |
| Shared cores, and AVX2 costs from the machines' stage and CPU times | 1,066 | 10,689 | 770 | 7,171 |
| Jitter of 20 ms per packet instead of per round trip; page faults in the decoder | 1,100 | 10,783 | | 7,555 |
| A network thread above its share waits for a 4 ms tick | 1,131 | | 772 | |

These are medians of seed 101. The second step has two changes, but page faults do not affect 33 MB. They raised a node's CPU
time for 326 MB from 2,305 to 2,710 ms, against 2,660 measured. The tick was meant to explain why the manifest
takes 350 ms on busy machines and 270 in the simulator; it explained about 15 ms.

Those machines had their pools in block order. With shuffled pools, like the testnet's, the match of 33 MB took 170 ms instead
of 112. The table now charges the higher cost.

| Cost with `core_count = 2` | Value | Source |
| --- | --- | --- |
| Packet in; out; loop iteration | 10; 10; 30 µs | CPU time at 5, 30 and 100% misses. It includes the machines' tunnels. |
| Upload and hash; manifest | 1.6; 0.3 ms/MB | The first header of 33 MB |
| Match; prepare; recover | 1.6; 1.1; 0.7 ms/MB | Stage times |
| Encode | 1.0 ms/MB | A profile of the producer on an EPYC |
| Page faults above 64 MiB: hash; manifest; match; prepare | 2.4; 0.1; 0.2; 1.0 ms/MB | What 326 MB cost beyond ten times 33 MB. That page faults are the cause is an inference. |
| A publish call by handles, per MB of the block | 0.8 ms | Two processes on an EPYC: 145 to 167 ms for 256 MB |
| Pool update | 2.6 ms/MB | Version 0.5.0's insertion with hashing, and its removal, on an EPYC |

## Version 0.5.0 against the machines

The node is that of 6623cdd, with workers at nice 5 and page faults in every large block. Seeds 211 and 212 were new; the last row
has 211 to 216. The scenarios are `scenarios/machines/`. The fit used no t95 of the rows marked *no*, but the packet costs used the CPU
times of the last two, and the first guess looked at the stage times of 130 MB.

| t95, ms | In the fit | Idle: measured, simulated | Operators': measured, simulated | Overrides |
| --- | --- | --- | --- | --- |
| 33 MB, 96 nodes | yes | 730, 785 (+8%) | 1,180, 1,203 (+2%) | |
| 326 MB | yes | 7,100, 7,035 (-1%) | 11,800, 10,610 (-10%) | `pool_extra_factor=2`, 2 blocks |
| 130 MB | no | 2,770, 2,876 (+4%) | 4,710, 4,453 (-5%) | `pool_extra_factor=2.2`, 2 blocks |
| 33 MB, 480 nodes | no | 740, 787 (+6%) | 1,240, 1,240 (0%) | |
| The same, 10% paused | no | 740, 780 (+5%) | 1,250, 1,258 (+1%) | A `pause` of 3 s at 450 ms |
| 326 MB, 480 nodes | no | | 15,400, 10,709 (**-30%**) | `pool_extra_factor=1`, `slowest_uplink` |
| 30% misses | no | 2,870, 2,959 (+3%) | | `pool_extra_factor=35`, `median_uplink` |
| 100% misses | no | 8,230, 7,789 (-5%) | | The same with `slowest_uplink` and `private_fraction=1` |

Twelve of 13 are within 15%. Before the last two changes, seeds 201 and 202 gave -15% at 100% misses, and seeds 201 to 208 gave -8%.
The miss is a single block on other machines. Its producer took 4.5 s for the first header, against 2.4 to 3.2 s, and the number of nodes cannot cause that.

Later runs on 96 further machines, with shuffled pools, show where the model ends. Their 33 MB row supplied the cost of the
shuffled match. The newer node was simulated at 2f98fa2, a few commits after the measured one.

| Operators' t95, s: measured, simulated | 0.5.0 | Normal priority and recycling | The same with handles |
| --- | --- | --- | --- |
| 33 MB, four blocks | 1.32, 1.18 | 1.12, 1.02 | 1.04, 1.01 |
| First 130 MB | 6.8, 4.3 | 5.3, 3.2 | 4.2, 2.8 |
| Second 130 MB | 6.7, 4.4 | 3.18, 2.95 | 3.14, 2.83 |
| First 326 MB | 17.4, 10.8 | 9.7, 7.7 | 10.3, 6.7 |
| Second 326 MB; the measured producer had 50 Mbit/s, the simulated one 150 | never, 10.6 | 11.4, 7.3 | 12.4, 7.0 |

**Blocks whose buffers are resident agree within 11%. The others are 21 to 44% too fast.** There the match took up to 3.2 s, against 0.7 simulated.
The second 326 MB block was as slow as the first, although the node should have recycled its buffers; the cause is unknown. One
page fault cost cannot fit both sets of machines, so the table keeps the lower one.

## Costs that must follow the node

| Change in the node | In the simulator |
| --- | --- |
| The workers' priority | `kWorkerWeight`; now 1 |
| Recycling and prefaulting | `page_fault_ms_per_mb` and `kMaxPrefaultedJobBytes`; now charged only beyond the largest earlier block |
| Thread pools, and `run_in_parallel` | `SimulatedJobRunner` |
| A faster pool | `pool_update`, which is still that of 0.5.0 |
| A pool log | Its writes must occupy the disk. Nothing charges them yet. |
| Segments, or any new job | Its rates, and a `byte_count` that is proportional to its work |

The costs of `kGfniCosts` are wall times on four cores, and mostly serial, so they are only approximate beside busy threads.

## The starting table

Version 0.5.0, simulated at scale 1 without drafts. Times are milliseconds, and medians over the blocks. Phases show when half / 90% / all of the nodes had finished.

| | `field.toml` | `capacity.toml`, whole lists | Operators' machines, 33 MB | 326 MB |
| --- | --- | --- | --- | --- |
| Nodes; blocks | 1,000; 20 | 1,000; 6 | 96; 12 | 96; 4 |
| t95: median; worst | 1,202; 1,487 | 7,237; 7,420 | 1,203; 1,238 | 10,610; 10,852 |
| Limit, about | 580 | 2,240 | 470 | 3,600 |
| First header | 173 | 2,529 | 178 | 3,183 |
| Header | 330 / 368 / 421 | 2,660 / 2,690 / 2,735 | 284 / 323 / 356 | 3,293 / 3,334 / 3,355 |
| Manifest | 631 / 761 / 1,008 | 3,549 / 3,618 / 3,746 | 576 / 668 / 754 | 4,419 / 4,874 / 5,206 |
| Matched | 771 / 902 / 1,148 | 4,797 / 4,862 / 5,002 | 734 / 824 / 912 | 6,052 / 6,496 / 6,816 |
| Enough symbols | 882 / 1,023 / 1,431 | 5,811 / 5,878 / 6,009 | 801 / 929 / 1,027 | 7,337 / 9,585 / 10,519 |
| Verified | 961 / 1,097 / 1,500 | 6,550 / 6,653 / 7,855 | 891 / 995 / 1,086 | 8,288 / 10,091 / 11,101 |
| Held | 1,026 / 1,159 / 1,525 | 6,639 / 7,042 / 7,933 | 1,071 / 1,160 / 1,250 | 9,201 / 10,325 / 11,673 |
| Until the 90%, per second: computing; waiting for a core | 0.23; 0.54 | 0.30; 0.82 | 0.23; 0.55 | 0.29; 0.75 |
| Uplink; downlink; disk | 0.28; 0.19; 0.12 | 0.38; 0.08; 0.14 | 0.27; 0.32; 0.24 | 0.23; 0.30; 0.27 |
| Received / needed bytes on full downlinks | 1.59 | none is full | 1.62 | 1.48 |
| Main causes of the last tenth | more misses 42%, waiting for peers 37% | disk 72%, computing 28% | waiting for peers 55%, full downlink 40% | full downlink 95%, fetch 2% |

The limits of the first two are `limit_ms`. Those of the machines count only the needed bytes and the path.

## Speed

The profile of `capacity.toml` is flat: no function has over 7%, and a quarter of the time passes between blocks. So the nodes of
a window now run on several threads. Packets and tasks are merged in the order of the nodes, and the report does not depend on the thread count.

Half of a node's memory was the ranges of its early write. Above 16,384 ranges, a modelled node now writes one range of the same cost.

| `capacity.toml`, on a loaded 32-core host | Threads | Time | CPU | Peak memory | t95 |
| --- | --- | --- | --- | --- | --- |
| 1,000 nodes, 2 blocks, before the memory changes | 10 | 107 s | 472 s | 6.7 GB | |
| 1,000 nodes, 3 blocks | 10 | 170 s | 755 s | 4.3 GB | |
| 8,000 nodes, 1 block, at 2f98fa2 | 16 | 484 s | 1,736 s | 20 GB | 4,531 ms; limit 2,320 |

The threads were busy for less than half of the time, at idle priority beside other programs; an idle host was not measured. Each block
still keeps about 350 MB until the end of the run.

## Random traffic

`tools/search_conditions.py --conditions any --first-seed 700001 --max-node-count 100` ran 500 conditions on the node of 2f98fa2. No run failed.
The goal is a median t95 / limit of 1.5 and no block above 2; both are missed. A block may be in several rows.

| Blocks with | Count | Median | Above 2 | Worst |
| --- | --- | --- | --- | --- |
| Any conditions | 2,674 | 1.84 | 39% | 12.3 |
| Empty pools | 485 | 2.25 | 63% | 6.9 |
| A fork in their run | 1,058 | 1.97 | 48% | 12.3 |
| Loss | 808 | 1.94 | 46% | 7.0 |
| Less than 4 MB | 1,037 | 1.94 | 44% | 12.3 |
| At least 16 MB | 572 | 1.66 | 26% | 11.3 |

The three worst are late competitors of six to eight (seeds 700455, 700203 and 700438). The next have empty pools during a fork (700336, 700499).
