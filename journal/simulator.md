# Simulator

## Problem

The target network has 8,000 nodes, and one host runs about 1,000 processes at a sixteenth of the block
size. Fault schedules also need thousands of reproducible runs. The network-only model that selected
the design has no transport, CPU, disk or loss, and runs none of the product's code. The budget for
8,000 nodes at scale 1 is 16 GiB and 5 minutes per block on one core, or 8.5 µs for each of about 35
million packets.

All CPU times below are single runs on a shared, heavily loaded 2-core host.

## Decisions

**Windows instead of one event queue.** No packet arrives sooner than half the minimum RTT (10 ms by
default), so a node can run 10 ms of its events without interruption. Each node has one FIFO per
source, which stays sorted unless there is jitter. The downlink is FIFO too, so a packet's delivery time
is computed when its predecessor is delivered, and no second queue exists. A single global heap was not
built: it would hold millions of packets and switch node on every event. The cost of windows is that
the scenario driver reacts to an event up to 10 ms late. Events keep their exact times, and faults and
publish calls end a window, so no measured time changes.

**Symbols are not copied in flight.** A packet is at most 40 inline bytes plus a reference to the
sender's symbol, and modelled nodes share one batch cache.

**Substitute as little as possible.** The first draft replaced the whole `BlockAssembly`, and would have
repeated its rules for when to match, prepare and decode. Only `Reconstructor::run_step` is replaced
now, so both fidelities submit the same jobs. A test requires their t95 and bytes to agree within 5%,
with and without empty pools.

**A job takes effect when it completes.** At a kill, the pending writes run against a file system that
crashes at a random operation and then tears what was not synced.

## Costs

The first values of `cost_table.h` were sums of kernel measurements. We then calibrated them against the
stage times of two processes on 4 cores of a Zen 5 VM (32 MB, medians of nine blocks). The first guesses
were too low for the upload and the disk, and too high for the work after the last symbol.

| Cost | First value | Now | Source |
| --- | --- | --- | --- |
| Upload and hash a block | 22 ms | 31 ms | Process runs: 29 and 33 ms |
| Manifest, first encoding and signing | 9 ms | 6 ms | Process runs: 7 ms |
| Encode the body | 12 ms | 6 ms | `fec_bench`, 4,096 symbols |
| Match and gather | 21 ms | 21 ms | Process run |
| Prepare the decoder | 19 ms | 19 ms | Kernel measurement; not on the critical path |
| Recover and verify | 14 ms | 5 ms | Process run |
| Save, and commit the event | 13 ms | 23 ms | Process run |
| Packet | 4 µs in, 3 µs out | The same | Socket and DTLS; the protocol's share is an estimate |
| Loop iteration | 2 µs | 20 µs | Estimate from the network thread's CPU time |
| Signature check | 77 µs | 77 µs | libsodium |

After [reconstruction-passes.md](reconstruction-passes.md), five rates were multiplied by the ratio of the new code to the old, from
alternating runs on a Xeon with GFNI. The process runs are again two nodes on 4 cores, with medians of nine blocks.

| Job | Source | New / old | ms per MB |
| --- | --- | --- | --- |
| Match and gather | Process runs: 17.5, 18.1, 25.4 ms against 23.3, 22.8, 33.1 | 0.77 | 0.65 to 0.50 |
| Prepare the decoder | `compact_bench`: 18.3 to 20.7 ms against 30.2 to 34.2 | 0.65 | 0.58 to 0.38 |
| Recover and verify | Process runs: 3.5, 3.8, 4.2 ms against 4.9, 4.7, 5.5 | 0.76 | 0.16 to 0.12 |
| Verify fetched chunks | `compact_bench`: 45, 48 ms against 56, 56 | 0.83 | 1.10 to 0.92 |
| CPU of an early write and its save | `storage_bench`: 9.4 to 9.9 ms against 11.3 to 11.7 | 0.84 | 0.45 to 0.38 |

The producer's hashing, its manifest and its encoding differed by no more than the noise, and keep their rates.

The costs ignore the miss rate, so they undercharge 30% misses by about 25 ms.

## Speed

| Run, one block at scale 1, including start-up | Packets | CPU | Peak memory |
| --- | --- | --- | --- |
| 500 modelled nodes, `rateless` | 2.5 million | 9.3 to 9.8 s | 393 MB |
| 500 modelled nodes, `compact` | not recorded | 3.6 s | 252 MB |

The profile is flat: `memmove` 10%, the packet queues 9%, miss sets 6%, and no other function above 3%.
Prefetching the next packet and its symbol gained nothing (8.69 to 8.61 s of user time), and was removed.

## Random mode

A seed takes 0.5 s of CPU, or 0.7 s on average with the life cycle. Of seeds 1 to 335, only 289 failed (see
below). Seeds 101 to 200 ran before the life cycle and faults on more than 35% of nodes were added.

A checker that finds nothing needs evidence that it can:

- Without the block file's `fdatasync`, 5 of 5 seeds failed. Without the directory sync, 5 of 5 failed.
- Without the sync of a file that start-up adopts, 0 of 5 failed. That fault needs a process crash that
  keeps unsynced data, followed by a power loss, and every simulated kill is a power loss. It is outside
  this mode's coverage.
- Of seeds 41 to 100, 47 used the fetch, 17 banned a corrupting peer, 9 released a stalled block, 8 lost
  a block with its producer, and 23 had a fork two to five blocks deep. 14 of their 199 faults had no
  effect, which random mode tolerates.
- `tools/check_history.py` found no violated promise in those 60 histories. In 18, all with a temporary
  `corrupt_symbols` fault, it disagreed with the report about eligibility. The checker was wrong: a node
  is eligible again once it stops corrupting.

### Seed 289: a ban outlasted its fault

The harness reported a violation of promise 4. Twelve of 15 nodes corrupted data until 23.3 s, and one
block existed only on its corrupting producer, which its peers had banned. The block first left that
node at 37.0 s, which matches the end of a 32 s ban. A correct node held it at 37.30 s, observation
ended at 38.27 s, and the reported node, two hops further, held it at 38.36 s. `tools/check_history.py`
finds no violation in this history.

The first proposal was to observe for longer, which would have changed the test instead of the system.
Bans grew fourfold with each repeat. That costs an attacker nothing, because a node ID is free, and it
delays only a repaired node. Every ban now lasts 8 s, and the harness is unchanged.

### The ledger's decisions in the life cycle

Head, finality, rejection, import and retention follow the earlier eight blocks, and new faults and link
conditions are drawn after all earlier values, so a seed keeps its graph and its transactions. The first 600
seeds, with the independent checker on every history, found four faults of the harness and none of the node:

| Symptom | Cause |
| --- | --- |
| The checker missed final reads. | The ledger read one block per height, and so skipped side branches. |
| The checker called a 409 wrong. | In virtual time a request could have the time of the previous reply, and counted as concurrent with it. |
| Report and checker disagreed about eligibility. | A fault ended at the instant of a publish call. The report now counts its nodes, which is the stricter reading. |
| Seed 160: a node kept the abandoned branch as its tip. | Two empty siblings of one producer were the same block. |

### Drafts, false claims and floods

| Seeds | Symptom | Cause and fix |
| --- | --- | --- |
| 1355 | Five wiped nodes lacked most blocks after 15 s. | A fault of the node: it downloaded the retained parts of old drafts before its blocks. It now ignores drafts while it catches up. |
| 1006 | A node was banned just after it had stopped withholding. | The fault ended inside a fetch reply, whose remainder was malformed. The remainder is now withheld too. |
| 1031, 1509, 1989 | A node lacked a block long after its own flood. | The flood had replaced the node's log subscriptions, so it never became correct again. They are now renewed on the same links. |
| 6183, 8979 | The same, on links of a few Mbit/s. | Peers were still serving the flood's fetch requests ahead of the node's own. The end of the fault now cancels them. |

Of seeds 1 to 10,000 at 52aa709, 15 failed, and all 15 pass with these two fixes of the flood. The other
seeds were not all repeated afterwards.

## Random link conditions

`tools/search_conditions.py --first-seed 6001 --run-count 500 --max-node-count 80` simulates 1,000 blocks at
scale 1 without faults. At 52aa709 the median t95 was 686 ms, against 782 ms before standing trees, the smaller
manifest and early writes. Both times four blocks exceeded 3 s, so the goal of none is missed. The slowest
rose from 3,549 to 3,886 ms.

| Seed | t95, ms | t95 / floor | Uplinks with a TCP flow |
| --- | --- | --- | --- |
| 6076 | 3,886 | 7.68 | 94% |
| 6351 | 1,954 | 6.41 | 95% |
| 6138 | 3,623 | 5.98 | 69% |
| 6276 | 1,324 and 1,162 | 5.97 and 5.80 | 97% |
| 6064 | 3,484 | 4.21 | 66% |
| 6162 | 3,001 | 4.16 | 72% |

Each of these also has random loss of up to 2%.
