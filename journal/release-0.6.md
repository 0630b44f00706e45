# The checks of version 0.6.0

## Questions for separate machines

1. Do fresh random seeds, the scenarios of `scenarios/promise-check` and the fuzz targets find a violation? One host cannot run them beside the development.
2. Does a real power loss during the migration to format 5 lose a block, an event ID or a decision?
3. Does `capacity.toml`'s 256 MB block take 3 s on real machines, as it does in the simulator? So far they had symmetric lines and no gossip.
4. What do a kill and a pause of a tenth of the machines cost at 33 and 256 MB?
5. What are the released code's times on 8,000 simulated nodes?

## The first random seeds

Of 7,054 seeds from 8800001 at 81dad78, 22 failed. One found a header that a node kept for ever. In the other 21, a burst of up to 80 blocks was still arriving 15 s after the last publish call,
which ended the observation. That limit ignored the backlog: in seed 8805091 the missing bytes alone need 12 s of the slowest uplink, before any fault. Those runs now continue while some node holds a further block
every 15 s, but no longer than a flood of whole blocks would take. All 21 then passed, within 41 s of the last publish call.

The slowness is real, though. A block that needs 7 kB costs its producer 50 to 120 kB, so 25 of them take 7.4 s on 2.7 Mbit/s, against a limit of 0.46 s. On 70 Mbit/s a block takes 14 ms. [Smaller requests](series-start.md#small-blocks) halved that; the rest is a known issue.
The new bound is as strict for promise 4, but weak for speed: a drain three times as slow would pass.

## The checks

The last change of `src/` is in d3cce650. Tuning ended at 2453f4ed; the two fixes in between concern readiness, and the short IDs of a producer with a small pool.

| Check | Commit | Result |
| --- | --- | --- |
| [The recorded promises](promise-check-0.6.md), with 256 MB, handles, NAT, TCP and the upgrade | d3cce650 | 35 runs, no violation of promises 1 to 4. One report was an error of the set-up. |
| The rolling upgrade, no block above 3 s | From 81dad78 on | **Missed once** in 1,271 blocks, with 3.4 s at e8ed76da. That excludes the restarting node, which needs up to 7.5 s. |
| 5,280 random seeds from 8930001 | d3cce650 | **One failed:** 8932621 keeps three headers, which is a [known issue](../docs/known-issues.md). Another 5,280 had passed at 2453f4ed. |
| All 21 scenarios of `scenarios/promise-check` on processes, with fresh seeds and the history checker | d3cce650 | No violation. `consumer-links` had an observation of 40 s, as its comment requires for other seeds; with 15 s, an earlier seed's wiped node had not finished. In two earlier runs a fault took no effect, which makes a run invalid. |
| libFuzzer under ASan and UBSan, 55 targets | d3cce650; 2453f4ed | 120 and 356 million inputs, no finding. The targets that run whole nodes got only about 10,000 each. Earlier, `dtls_record` had stopped at a harmless null pointer. |
| Real power losses during the migration | d3cce650; 2453f4ed; 1ef9488 | 2, 4 and 3 cuts interrupted 13, 32 and 14 upgrades, in all five steps. Blocks, event IDs and decisions survived. |
| Real power losses under load, with the pool log | d3cce650; 2453f4ed | 2 and 4 cuts; nothing confirmed was lost |
| The tests on two cores | 2453f4ed | Passed, in 17 minutes |
| Both README commands in a new minimal Debian 12, as root | 1f4cb597 | Passed, after two failures |

The demo passed each time. The tests failed twice, and no package was missing. At bd518d84 a node gave a false 404, whose likely cause aaee42fc removes; that was reproduced only in simulation. At 3c96b6dd two tests had races:
Debian's `litecoind` wrapper creates a directory on its first start, and a draft was sent to a peer that was still catching up. With both fixed, at 1f4cb597, both commands passed.

## Where the time goes

Cells are the ms at which half / 90% / all of the nodes had finished. The middle rows of large blocks are those of the last segment. [performance.md](../docs/performance.md) has the conditions.

| | Machines, 33 MB | Machines, 256 MB | Symmetric lines, 326 MB | 8,000 simulated, 256 MB | 8,000 simulated, field |
| --- | --- | --- | --- | --- | --- |
| Commit, seed | d3cce650, 4431 | d3cce650, 4431 | 2453f4ed, 4422 | 2453f4ed, 890001 | 2453f4ed, 890001 |
| t95; limit | 819; 344 | 3,389; 1,648 | 4,893; 3,528 | 2,966; 2,294 | 1,070; 665 |
| The first node has a header | 54 | 96 | 53 | 47 | 88 |
| Header | 149 / 195 / 216 | 196 / 242 / 278 | 168 / 203 / 235 | 222 / 253 / 305 | 311 / 349 / 418 |
| Manifest | 402 / 511 / 578 | 2,681 / 2,858 / 3,484 | 2,873 / 4,717 / 5,206 | 2,747 / 2,832 / 3,023 | 642 / 723 / 923 |
| Matched | 471 / 583 / 838 | 2,736 / 3,011 / 3,626 | 2,921 / 4,738 / 5,223 | 2,767 / 2,851 / 3,039 | 698 / 779 / 981 |
| Enough symbols | 648 / 709 / 881 | 2,765 / 3,017 / 3,626 | 2,987 / 4,779 / 5,244 | 2,788 / 2,878 / 3,111 | 886 / 1,004 / 1,524 |
| Verified | 678 / 754 / 963 | 2,823 / 3,206 / 3,856 | 3,043 / 4,792 / 5,259 | 2,822 / 2,911 / 3,153 | 908 / 1,027 / 1,544 |
| Held | 705 / 782 / 1,011 | 2,848 / 3,216 / 3,950 | 3,059 / 4,803 / 5,270 | 2,839 / 2,935 / 3,263 | 924 / 1,044 / 1,558 |
| Until the 90%, per second: computing; waiting for a core | 0.15; 0.73 | 0.28; 1.58 | 0.31; 1.10 | 0.53; 1.00 | 0.27; 0.47 |
| Uplink; downlink; disk | 0.44; 0.11; 0.02 | 0.68; 0.19; 0.01 | 0.48; 0.61; 0.01 | 0.73; 0.16; 0.10 | 0.31; 0.19; 0.04 |
| The producer's uplink | 0.78 | 0.84 | 0.58 | 1.00 | 0.84 |
| The last tenth | Late manifest or match | Slow processors | 50 Mbit/s, 9 of 9 | Waiting for peers 590, disk 210 | More misses, 578 of 800 |

The machines' limit has no framing or coding overhead, and the simulator's has, so their ratios differ.

| 256 MB beside gossip, on three sets of machines | t95 of each block, ms |
| --- | --- |
| Set 1, 1ef9488 | 2,980, 2,951, 2,881; with a tenth killed after 1.2 s: 3,875, 3,152 |
| Set 2, f649a7ad, without earlier small blocks | 3,772, 3,483, 3,239; 4,249, 3,631, 3,322 |
| The same with the [later choice of parents](capacity.md), alternating | 3,925, 3,282, 3,200; 3,990, 3,302, 3,371 |
| Set 2, 81dad78 | 3,290, 3,446; 3,409, 3,771 |
| Set 2, 2453f4ed, alternating with it | 3,673, 3,558; 3,670, 3,606; killed: 3,984, 3,822; paused: 3,653, 3,463 |
| Set 2, version 0.5.0 with whole lists | 14,792, 11,413 |
| Set 3, d3cce650 | 3,492, 3,389; 3,361, 3,311; 3,402, 3,407; killed: 3,774, 3,523 |

Set 1 looked as if the target were met, and the next set as a regression. But the earlier code was slow on set 2 as well. Its mean is 150 ms below that of 2453f4ed there, which four blocks each do not separate from noise.

### What stands in the way

1. **The producer's uplink sets the median.** It is 81 to 86% busy on the machines and full in the simulator, and half of the nodes finish after 2.83 to 2.92 s in both. Only fewer bytes or a draft can gain much.
2. **Slow processors set t95 on machines.** In set 3, the same three machines were among the last six in at least five of six blocks. They need 1.6 to 2.0 s of CPU time per block against a median of 0.94, and their threads wait for a core
   eight times as long as they run. The busy threads, the gossip and the tunnels share those two cores. The simulator's processors are all equal.
3. **Symmetric 50 Mbit/s lines are full,** at 1.25 times their need, of which [1.21 is fixed overhead](slow-downlinks.md).
4. **A killed node needs 7 to 18 s for 256 MB.** On busy cores it fetches 40 to 50% of the block before its pool is restored, and waiting for the pool [was no faster](overload.md).

## Every target

Median / worst, unless a cell says otherwise. Misses are bold, and the last column has the obstacle. The figures are from 2453f4ed or later.

| Case | Target | Measured | Obstacle |
| --- | --- | --- | --- |
| `capacity.toml`, 1,000 nodes, 21 blocks | 3.0 s | 2.75 / 2.88 | |
| The same, 8,000 nodes, 8 blocks | 3.0 s | 2.96 / 3.25; two blocks above 3 s. The worst took 3.32 at 81dad78. | Above |
| The same with kills and a competitor | Twice the limit | 1.26 / 1.69 times | |
| Those conditions on 96 machines | 3 s | **3.40 / 3.49**; 2.95 and 3.64 on other sets | Above |
| 96 machines, symmetric: 33 MB | 0.8 s | **0.84 / 0.92** | [serial-stages](serial-stages.md), [upload-hashing](upload-hashing.md) |
| 130 MB; 326 MB | 2.4; 5.4 s | 2.29 / 2.35; 4.91 / 5.07 | |
| The pair, 320 MB, busy | 2.2 s | 1.73 / 1.74 | |
| A receiver's CPU for it | 0.6 times 0.5.0 | **1.07 times**; 1.29 in an earlier comparison | [scattered-blocks](scattered-blocks.md#consecutive-blocks) |
| Its memory | 400 MB | 373 / 379; **about 510** on machines with a producer key | [block-cost](../docs/block-cost.md#memory) |
| Hop delay p99 on machines: idle; operators' | 3; 8 ms | Not measured on machines, 2 / 4 in the pair; **120 to 150** | [separate-machines](separate-machines.md) |
| `stand-in-1000`, worst block | 3 s | **8.0, 12.0, 12.0**; 0.5.0 alternating: 7.2, 12.2, 12.4. CPU per node **132 to 161 ms** against 102 to 133. | The host's cores were 84 to 88% busy, and plain writers needed 1.4 to 1.7 s. The added CPU time and the slow third block are not traced: [cheaper-node](cheaper-node.md) |
| Largest block | 4,194,304 and 1 GiB | Held after 2.0 to 2.2 s on two processes | |
| `field.toml`, 1,000 nodes; 8,000 | 0.8 / 1.5 s | **0.96** / 1.22; **1.05** / 1.07 | [any-traffic](any-traffic.md#what-stands-in-the-way) |
| Bytes on a full downlink, on machines | 1.25 | **1.31 to 1.50** at 33 MB, **1.26 to 1.34** at 130, 1.25 to 1.26 at 326 | [slow-downlinks](slow-downlinks.md) |
| Wire ratio: field; any scenario without faults | 1.2; 1.5 | **1.60**; **up to 3.99**. At 5 MB it is 2.85, against 1.89 in 0.5.0. | [any-traffic](any-traffic.md#links-shapes-and-bytes-against-version-050) |
| Any traffic, t95 / limit | 1.5 / 2; last node 3 | **1.69 / 7.6**; the last node was not evaluated | [any-traffic](any-traffic.md#the-worst-cases-of-the-search) |
| `headline`, 8,000 nodes | No worse | 566 / 586; 0.5.0 on the same seeds: 566 / 588 | |
| The other rows | No worse | Compared on equal seeds only at 200 nodes: **`flood` 1.39 against 1.35**, `ordered-jitter` 1.11 against 1.09, the others better. One `withhold-half` block took **2.65 s**, as at 81dad78. | Not traced |
| Manifest of a sorted block | 16 bits | **18.8** | [sorted-blocks](sorted-blocks.md) |
| A burst at 70%: worst block; normal again | 7.5; 18 s | 5.6 to 5.7; 11.4 to 11.6 | |
| Bursts of 16; 100 | 3.9; 24 s | 3.3 to 3.6; 16.9 to 18.1 | |
| Recovery from a kill; a pause; a wipe | 5; 5; 20 s | 4.1 to 4.5; 1.2 to 1.7; 16.1, 19.5, **22.3**. The load was 70% of 0.5.0's peak, and the ledger resent its pool. | [overload](overload.md#the-table-for-060) |
| The same with 256 MB blocks | 1.5 times the limit | **1.3 to 2.05** simulated; **1.8 to 7.2** on processes | The same |
| Sustained rate; at twice that | 160; 144 MB/s | 160; 166 to 192, both simulated | |
| Catch-up: share of the line; its peers' t95 | 90%; 1.1 times | 96%; **1.14 to 1.17** | The same |
| 8,000 nodes, 70% unreachable: cut off; t95; on TCP | None; 0.7; 1.2 s | None; 0.64 / 0.66; 1.18 / 1.26 | [tcp-fallback](tcp-fallback.md) |
| The same with 90% | None; 1 s | None; 0.71 / 0.76 | |
| A newcomer has four peers, p95 | 5 s | 3.4 and 4.5 s after a restart; **6.1 and 18.2 s** when all 8,000 start | [open-network](open-network.md) |
| 256 MB behind NAT, over a configured graph | 1.15 | 1.10; the worst block 1.22 | |
| Resolving 320 MB | 0.15 s | 0.065 to 0.089 in C++ and HTTP; **0.31 to 0.40** in Python | [early-reading](early-reading.md#python) |
| Ledger to ledger, 256 MB with a draft | 0.5 s | 0.24 to 0.31 | |

## Not checked

- More than 96 separate machines, real wide-area paths, real home routers, IPv6 at scale, and speed on ARM. All machines had GFNI; only the stand-in ran the AVX2 kernels.
- On separate machines: competitors, NAT, drafts, overload, and a pause on the final commit.
- Docker, other distributions, Bitcoin Cash Node, and the README commands through `sudo`.
- The 160 MB/s rate on processes, faults at 70% of that rate, and a catch-up from one distant holder.
- A checkpoint during a real power loss, and torn writes on a real disk.
- Seen, but without a test: `pending_ids` at a draft's height, low uplink estimates on a saturated host, and a key that is removed and added again costing 220 to 280 ms.
