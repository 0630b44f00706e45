# The main job on separate machines

**Question.** Do the gains that one host and the simulator show survive on 96 separate machines under operators' conditions, and which phase is then the longest?
One host cannot answer it: 96 nodes with 326 MB blocks need 200 GB and two busy cores each, and earlier gains shrank from 60% to 14 to 24% on separate machines.

**Method.** `tools/measure_machines.py`, with the conditions in [docs/performance.md](../docs/performance.md#separate-machines). Each of the three measurements had
its own set of machines, all with GFNI. Every copy of every block had the right bytes, apart from one block of 0.5.0 that 22 nodes lacked after 15 s.

## Each step

t95 in seconds, for each block. The first block of a size is the node's first that large. Only the last two rows alternated, on the same machines and seeds.

| Code | 33 MB, median | 130 MB | 326 MB |
| --- | --- | --- | --- |
| Limit | 0.48 | 1.5 | 3.5 |
| 0.5.0, first set of machines | 1.32 | 6.8, 6.7 | 17.4, over 15 |
| f7c3203: priority, recycling, pool index, regeneration | 1.12 | 5.3, 3.2 | 9.7, 11.4 |
| The same with handles | 1.04 | 4.2, 3.1 | 10.3, 12.4 |
| 5df8cd7: segments, second set | 1.11 | 3.8, 4.0 | 8.8, 8.1, 7.6 |
| The same with handles | 1.05 | 3.9, 3.6 | 8.4, 7.7, 7.6 |
| 0.5.0, third set, two seeds | 1.29 | 6.6, 7.0; 6.1, 5.4 | 16.5, 15.8; 18.0, 15.5 |
| b5ce5b0, the same | **1.10** | **4.0, 3.5; 4.0, 3.0** | **9.5, 7.4; 8.6, 7.1** |

An earlier driver measured 1.18, 4.7 and 11.8 s for 0.5.0. It filled each pool in the block's order, and ran on other machines; which of the two explains the
difference was not measured. Compare only rows of this table.

## Where the time goes

Producers with 200 Mbit/s, seed 4104, and the second block of 326 MB. Cells are the ms at which half / 90% / all of the nodes had finished. With segments, the three
middle rows are those of the last segment.

| | 33 MB, 0.5.0 | 33 MB, b5ce5b0 | 326 MB, 0.5.0 | 326 MB, b5ce5b0 |
| --- | --- | --- | --- | --- |
| t95; limit | 1,318; 473 | 1,077; 473 | 15,539; 3,505 | 7,133; 3,505 |
| The first node has a header | 249 | 132 | 2,737 | 63 |
| Header | 362 / 400 / 436 | 261 / 296 / 328 | 2,852 / 2,896 / 2,935 | 173 / 220 / 269 |
| Manifest | 714 / 805 / 883 | 603 / 667 / 734 | 4,019 / 4,876 / 6,286 | 5,114 / 6,286 / 6,991 |
| Matched | 839 / 960 / 1,014 | 687 / 749 / 812 | 6,050 / 6,923 / 8,989 | 5,147 / 6,340 / 7,059 |
| Enough symbols | 891 / 1,058 / 1,278 | 777 / 904 / 1,067 | 6,515 / 9,202 / 9,975 | 5,150 / 6,427 / 7,059 |
| Verified | 1,023 / 1,174 / 1,328 | 833 / 953 / 1,349 | 11,507 / 13,503 / 17,061 | 5,281 / 6,467 / 7,220 |
| Held | 1,134 / 1,276 / 1,365 | 950 / 1,030 / 1,400 | 12,940 / 14,673 / 17,266 | 5,591 / 6,877 / 7,720 |
| Until the 90%, per second: computing; waiting for a core | 0.15; 0.63 | 0.17; 0.52 | 0.22; 1.06 | 0.29; 1.03 |
| Uplink; downlink; disk | 0.28; 0.31; 0.16 | 0.32; 0.34; 0.21 | 0.20; 0.24; 0.17 | 0.40; 0.47; 0.37 |
| CPU per node, ms; of that in the kernel | 222; 90 | 230; 80 | 3,153; 2,000 | 2,242; 700 |
| Peak memory beyond the pool, MB | 127 | 134 | 1,006 | 636 |
| Received / needed bytes at 50 Mbit/s, until enough | 1.71 | 1.60 | 1.56 | 1.46 |
| Last tenth: nodes with 50 Mbit/s | 6 of 9 | 4 of 9 | 5 of 9 | 9 of 9 |

The limit is the 95th percentile of the path delay plus the needed bytes (3.5 B per transaction, and the misses) at the lowest of the node's, the producer's and the mean line.

## What stood in the way at b5ce5b0

1. **A large block now waits for the network.** The first symbol leaves within 0.2 s, and a warm block is held 0.45 s after its last symbol. The last nodes have 50 Mbit/s: they
   receive 1.46 times their need, which alone takes 5.0 s, and their line is idle for a quarter of the time.
2. **A node's first large block takes 1.4 to 2.1 s longer,** with 1.1 to 1.3 s more kernel time and about twice the page faults. A fresh page is expensive on these machines.
3. **At 33 MB the manifest takes 340 ms after the header,** and the disk 120 ms after the verification. The pool log would remove the latter.
4. **Segments lose where the machine is not the bottleneck, and the loss grows with the network.** These runs are simulated, on 1,000 modelled nodes with the seeds 830001 and 830002.
   "Whole" raises `kMaxWholeListBytes` in c9408d4.

   | Scenario | Segments (b5ce5b0) | Whole |
   | --- | --- | --- |
   | `targets/256-mb`: four idle cores and fast disks | 3,352; 3,481 | 2,573; 2,564 |
   | `capacity.toml` | 5,687, 4,579, 6,004; 5,118, 4,578, 4,554 | 4,552, 4,304; 4,494, 4,281 |

   On 80 to 100 nodes the two were within 7%. In the second block of seed 830002, nodes waited for 94% of the time for segments, with uplinks 68% and downlinks 14% busy, and the
   disk caused 5 of the last 100. They also lose [under faults](segments.md).

**Decision.** Segments stay on. On real machines they cut 326 MB by a quarter to a third and nearly halve the memory, and the simulator predicted whole blocks of that size 21 to 44% too fast there.
But they do not yet win overall: a warm 130 MB block was faster whole. One subscription for a whole sequence, or the ordered manifest over one body, has to be built and compared on at least 1,000 nodes.

## The pair benchmark

320 MB on an otherwise idle 32-core host; three alternating runs of three warm blocks, 0.5.0 against 346f035. The figures are the receiver's medians of each run.

| | 0.5.0 | 346f035 | Target |
| --- | --- | --- | --- |
| Held, busy cores and 125 MB/s, ms | 5,026, 5,027, 5,422 | 3,168, 3,082, 3,134 | 2,200; the block file alone needs 2,600 |
| Held, idle, ms | 2,163, 2,158, 2,256 | **2,423, 2,248, 2,257** | |
| CPU, idle, ms | 1,097, 1,140, 1,353 | **1,579, 1,417, 1,451** | 0.6 times |
| Peak memory, idle, MB | 935, 941, 934 | 552, 570, 566 | 400 |
| Hop delay p99, idle, ms | 1, 1, 5 | **15, 12, 25**; [3.5 after a later fix](segments.md#hop-delay) | 3 |

## Second question

Do the pool log, downlink grants and one flow for a list's segments gain on separate machines what they gain in the simulator, and which phase is then the longest?

t95 in seconds. The pools had longer to fill than above, so that their log was written. Only the last two rows alternated, three times, on the same machines and seeds.

| Code | 33 MB, median | 130 MB | 326 MB |
| --- | --- | --- | --- |
| 98e0260: the pool log, grants, one flow; lists, then handles | 1.07; 1.05 | 2.8, 3.2; 2.9, 3.0 | 7.6, 6.2; 7.3, 6.1 |
| 0.5.0 | 1.28 | 6.1, 5.2; 8.4, 5.7; 6.5, 7.0 | 16.3, 19.9; 14.1, 14.5; 17.7, 14.1 |
| 7340d67: prefaulted memory, early references, slow uplinks as leaves | **1.01** | **2.8, 2.5; 2.8, 2.6; 2.8, 2.9** | **5.4, 5.5; 6.0, 5.5; 6.0, 6.3** |

Every copy had the right bytes, but three nodes of 0.5.0 lacked one block after 20 s. The changes were measured together here, and alone only in the simulator and on one host.
The first 326 MB block now has 0.64 to 0.69 s of kernel time, like the second; at 98e0260 it had 1.5 s.

Seed 4212 at 7340d67. Cells are the ms at which half / 90% / all of the nodes had finished, and the middle rows of 326 MB are those of the last segment.

| | 33 MB, producer with 200 Mbit/s | 326 MB, 100 Mbit/s | 326 MB, 50 Mbit/s |
| --- | --- | --- | --- |
| t95; limit | 1,068; 473 | 6,048; 3,512 | 5,477; 3,543 |
| The first node has a header | 118 | 43 | 55 |
| Header | 244 / 282 / 310 | 151 / 204 / 223 | 175 / 219 / 256 |
| Manifest | 635 / 706 / 768 | 3,822 / 5,610 / 6,118 | 4,860 / 5,122 / 5,510 |
| Matched | 702 / 801 / 912 | 3,867 / 5,673 / 6,160 | 4,884 / 5,165 / 5,539 |
| Enough symbols | 778 / 895 / 986 | 3,968 / 5,793 / 6,439 | 4,997 / 5,257 / 5,579 |
| Verified | 858 / 977 / 1,120 | 4,036 / 5,823 / 6,461 | 5,028 / 5,316 / 5,614 |
| Held | 876 / 1,003 / 1,158 | 4,060 / 5,877 / 6,506 | 5,043 / 5,340 / 5,668 |
| Until the 90%, per second: computing; waiting for a core | 0.20; 0.81 | 0.33; 1.57 | 0.30; 1.24 |
| Uplink; downlink; disk | 0.34; 0.35; 0.01 | 0.43; 0.53; 0.01 | 0.33; 0.44; 0.01 |
| Received / needed bytes at 50 Mbit/s, until enough | 1.51 | 1.38 | 1.26 |
| Last tenth: nodes with 50 Mbit/s | 6 of 9 | 9 of 9 | 9 of 9 |

## What stood in the way at 7340d67

1. **The 50 Mbit/s downlinks decide a large block.** It is held 0.1 s after its last symbol. At 1.38 times the need, the bytes alone take 4.7 s, so those lines are idle for about a
   sixth of the time. A slow producer is usually faster than a fast one, and the slow nodes then receive less surplus.
2. **At 33 MB the manifest takes 390 ms after the header,** and the header 244 ms. The save is down to 20 ms. [any-traffic.md](any-traffic.md) has the attempts.
3. **Threads wait for a core four times as long as they run.** The [tunnels](machine-profile.md) take a twelfth of both cores at a higher priority.

## Third question

Do the pacing beside gossip, the fuller slow downlinks and the cheaper stages gain on separate machines, and is the hop delay's p99 the wait for a lost descriptor?
Four further machines check that a real power loss during the commit log's use and its migration loses no held block or decision.

A last set of machines answers whether the [preannouncement](serial-stages.md) gains, and alternates the final code with 0.5.0.

t95 in seconds. Rows compare only within a set of machines; the second set was faster for both versions.

| Set | Code, and seeds | 33 MB, median | 130 MB | 326 MB |
| --- | --- | --- | --- | --- |
| 1 | 4f79836; 4301, 4302 | 0.99; 1.06 | 2.8, 2.8; 2.8, 2.8 | 5.5, 6.1; 5.4, 6.3 |
| 1 | 8058d4a: pacing, full downlinks, scattered blocks; the same, alternating | 0.92; 0.93 | 2.6, 2.8; **3.1**, 2.7 | 5.6, 5.1; 5.2, 5.1 |
| 1 | Also 80 MiB reserved for a producer's list, the preannouncement and fewer late bytes; 4302 | 0.95 | 2.4, 2.4 | 5.1, 5.2 |
| 2 | 0.5.0; 4321 to 4323 | 1.09 | 5.4, 5.2; 4.9, 4.7; 5.1, 4.7 | 13.5, 19.9; 11.4, 9.9; 11.5, 11.8 |
| 2 | 21df06d; the same, alternating | **0.86** | **2.3, 2.3; 2.3, 2.3; 2.3, 2.2** | **5.0, 4.9; 4.9, 4.9; 4.9, 4.9** |

Every copy had the right bytes, but four nodes of 0.5.0 lacked one block after 20 s. The second row shows a regression that one host hid: receivers no longer reserved a whole list,
so a producer took its page faults during the upload, and its first header left after up to 244 ms instead of 88.

The first eight power losses lost nothing, but three checks failed on a block file whose commit had been cut off. Files are now renamed after their commit, and twelve further power losses
passed, two of them on directories of 0.5.0. None hit the migration itself, which only simulated disks cover.

Seed 4321 at 21df06d. Cells are the ms at which half / 90% / all of the nodes had finished, and the middle rows of the large blocks are those of the last segment.

| | 33 MB, producer with 100 Mbit/s | 130 MB, 100 Mbit/s | 326 MB, 150 Mbit/s |
| --- | --- | --- | --- |
| t95; limit | 866; 476 | 2,292; 1,489 | 4,868; 3,525 |
| The first node has a header | 99 | 75 | 45 |
| Header | 217 / 259 / 343 | 204 / 243 / 290 | 169 / 205 / 244 |
| Manifest | 494 / 565 / 766 | 1,550 / 2,104 / 2,316 | 2,816 / 4,679 / 4,931 |
| Matched | 544 / 633 / 810 | 1,588 / 2,125 / 2,324 | 2,870 / 4,698 / 4,958 |
| Enough symbols | 715 / 794 / 888 | 1,601 / 2,197 / 2,324 | 2,939 / 4,755 / 5,093 |
| Verified | 738 / 832 / 900 | 1,654 / 2,201 / 2,340 | 3,000 / 4,781 / 5,115 |
| Held | 758 / 855 / 909 | 1,676 / 2,223 / 2,373 | 3,024 / 4,791 / 5,160 |
| Until the 90%, per second: computing; waiting for a core | 0.17; 0.54 | 0.26; 0.82 | 0.33; 1.29 |
| Uplink; downlink; disk | 0.34; 0.34; 0.01 | 0.41; 0.51; 0.01 | 0.52; 0.65; 0.01 |
| Received / needed bytes at 50 Mbit/s, until enough | 1.39 | 1.31 | 1.26 |
| Last tenth: nodes with 50 Mbit/s | 6 of 9 | 9 of 9 | 9 of 9 |

## What stands in the way now

1. **A large block fills the 50 Mbit/s downlinks.** At 1.26 times the need, the bytes of 326 MB take 4.3 of its 4.9 s. Headers, descriptors and control alone make
   [1.21](slow-downlinks.md), so only a smaller manifest or less overhead per packet can gain much.
2. **At 33 MB, the producer works for 100 ms before the header,** which counts in full, and a symbol's path is longer than the shortest one. [serial-stages.md](serial-stages.md) has the bounds.
3. **The hop delay's p99 is the repair of a lost descriptor or announcement,** for which 1.1 to 1.5% of the symbols wait about 200 ms. Sending descriptors twice cost 15 ms of simulated t95.
   The other symbols' p99 of 12 to 60 ms is unexplained.
