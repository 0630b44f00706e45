# The promise check of version 0.6.0

## Problem

Wire 3, format 5 and the block's path are new, and their tests were written with them. The earlier fault record had only blocks of up to 4 MB, no handles, and
no NAT. It could not use TCP, because a node's API had the port number of its peers. This check was written by someone who wrote none of the product's code.

## The promises

They come from the brief, [promises.md](../docs/promises.md) and [api.md](../docs/api.md). The recorder has 88 rules for them.

| Promise | What the record must show |
| --- | --- |
| 1. Held means correct | Every served list, range, handle list and header equals what the client built. The client computes each root and ID itself. |
| 2. Held means saved | No held block is absent later, also after SIGKILL without peers. Nothing is held while syncs fail. No startup deletes a block. |
| 3. Parents first, all competitors | Each reader's order. Every held child of a delivered block has an outcome. |
| 4. Every node gets every block | After the faults, no node lacks an acceptable block of a peer. On unlimited links, no lagging node stalls for 20 s. |
| 5. Within 3 s | Only for the upgrade below. [performance.md](../docs/performance.md) has the rest. |
| Events | One order, no gap, no reused ID, one event per type, 410 for another log, and every request reflects an event. |
| Decisions | Durable and repeatable. Finality, rejections, prunes, checkpoints and producer sets refuse what they should, and nothing else. |
| Handles | They resolve to their epoch's bytes, although each epoch reuses the numbers. `stale_pool_epoch` and `unknown_handle` come exactly when due. |
| Drafts and the pool | Appends are repeatable. No draft or epoch survives a restart. The pool keeps a transaction, within its limit. |
| Readiness | No 404 during a catch-up. 503 without peers or saves, and 200 with the peers' tips. Writes do not depend on it. |
| Requests and processes | Responses match the schema. No 500 without a cause, no unexpected exit, no ban, exit within 6 s of a signal, and the storage rate limit. |

## Method

`scripts/check-promises` runs seven workloads for each seed, on four cores each. Every node has its own network namespace. Except in the first workload, n3 and n5 are
behind a Linux NAT, which a fault restarts with random ports. n2 and n5 then have only TCP, except in the upgrade, because 0.5.0 has none.

| Workload | Nodes | Blocks | Faults |
| --- | --- | --- | --- |
| `random`, `random-open` | 6 | Up to 4 MB, with forks, drafts and random decisions | Three at once, of 28 kinds: process, network, disk, memory, backup |
| `chain`, `chain-discovery` | 6 | 33 MB | Two at once: kill, terminate, pause, wipe, partition, loss, UDP outage, NAT restart. A third hit the producer. |
| `chain-slow-links` | 6 | 33 MB on 40 Mbit/s | The same |
| `chain-256` | 4 | 257 MB | The same |
| `upgrade` | 6 | 33 MB on 100 Mbit/s | One node after another goes from 6623cdd to this version |

A chain first measures its peak rate, and then offers 70% of it. Each ledger adds 95% of a block to its pool, reads every block in full, finalizes and prunes.
Python cannot hash at that rate, so blocks are shuffled chunks of a library of 500 to 770 MB, plus fresh transactions.

The peak includes the ledgers' work and the recorder on the same four cores, so it is not the relay's own. Producers also wait for a lagging node, which bounds the disks.
The rate under faults was therefore often below the offered one:

| Nominal MB/s, five seeds on 2453f4ed | Peak | Published under faults | Slowest node for any block, including its outages |
| --- | --- | --- | --- |
| `chain`, `chain-discovery` | 65 to 94 | 55 to 70% of it | 10 to 28 s |
| `chain-256` | 90 to 129 | 22 to 53% | 7 to 37 s |
| `chain-slow-links` | 39 to 49 | 13 to 41% | 28 to 111 s |
| `upgrade` | 72 to 103 | 48 to 71% | 2.1 to 7.5 s |

## Results

No run had wrong contents, a lost block, a wrong order, a reused event ID, a reversed decision, a ban or a crash.

| Commit | Runs | Requests | Events | Faults | Runs with a report |
| --- | --- | --- | --- | --- | --- |
| From 81dad78 until before 2453f4ed, one host | 22 | 92,058 | 74,500 | 543 | 3 |
| e8ed76da, four machines | 28 | 153,044 | 118,973 | 763 | 5 |
| 2453f4ed, one host and four machines | 35 | 176,765 | 134,166 | 941 | 2 |
| d5b1fe40, one host | 7 | 34,714 | 24,032 | 170 | 0 |
| **d3cce650, the final code,** one host and four machines | 35 | 178,348 | 131,172 | 915 | 1 |

`mutate` made each of the 88 rules fail. One more rule was deleted: a stricter one contains it, and its mutation went undetected.

| Other check | Commit | Result |
| --- | --- | --- |
| An older recorder that shares no code with this one: 5 runs, 184 faults, also beside 0.5.0 | 81dad78, 2453f4ed | No violation |
| Chains of 450 and 300 blocks with drafts, forks and retention | The same | No failure. In the first, memory and descriptors stayed flat. |
| One recorded run under ASan and one under TSan. 134 uploads of extreme shapes under them, 44 of which were cut off. | Before 2453f4ed | No report, and every root was correct |
| The upgrade on 12 emulated nodes with 20 to 250 ms round trips, a block every 9 s | bc3269cc, 2453f4ed | The last node took at most 0.74 and 0.53 s |
| A series at 123 MB/s on 12 to 14 emulated nodes, with a kill, pause, withholding, partition and corruption within 20 s | The same | Promises 1 to 4 held. t95 rose to 13 to 15 s in the two runs at scale 12, and the backlog lasted as long as the load. |
| Bridges of two or three publishers that had pruned different copies, with kills during the rebuild | 81dad78 | One head within 21 s |

The two emulated checks saturated their cores at times. The simulator gave the series about the same times, and in both t95 was rising before the first fault, so that rate is near this network's capacity.

## Findings

1. **`pending_ids` can name a block at its draft's height,** even one that the node holds or refuses. It happened in 3 runs, 2 to 11 s after a restart, and needs a draft whose height
   differs from the block's. By the code, a peer has announced the delta again, and the node has no header for it. Over 30 constructed sequences did not reproduce it, so it has no test.
   [api.md](../docs/api.md) now states it, and the rule accepts that case.
2. **One block of an upgrade took 3.4 s.** Its producer was stopped 0.1 s after the publish call. After the restart it streamed a block every 0.35 s, beside which the fetch of the
   interrupted one is entitled to a fifth of its uplink. That is 1 of 1,271 blocks in 18 upgrades, and a miss of the target. The simulator gives 1.2 s for such a restart. The rule stays as it is, and
   the changelog says when to stop a producer.
3. **The restarting node itself needs up to 7.5 s** for the blocks around its upgrade, because 0.5.0 keeps no pool. The rule excludes that node, and the recorder's ledgers do not resend their pools.
4. **A series delays the nodes that depend on its producer alone.** One producer used 95% of its 40 Mbit/s, and another published a block:

   | Seconds, six blocks per run | 0.5.0, one run | Before 7d6ad56, two runs | 81dad78, two runs |
   | --- | --- | --- | --- |
   | The last of 8 nodes in a mesh; idle: 0.44 | 0.7 to 0.9 | 0.7 to 1.7 | 0.6 to 1.6 |
   | A node whose only peer is the first producer; idle: 0.73 | 4.3 to 4.8 | 3.2 to 7.8 | 5.6 to 22.7 |

   That uplink would need twice its rate for both, and the roots' exemption from the fair shares decides who waits. At 78% both commits take 3 to 5 s. It was not changed, and [the protocol](../docs/protocol-stream.md) states it.
5. **The documentation of `max_producer_burst_bytes` was imprecise.** Only a ready peer's height ends the exemption after startup, so it can last as long as a whole network's catch-up.

Seven reports were the recorder's own errors:

- **Four stalls on 40 Mbit/s.** A wiped node needs 15 times the bytes of a current one, and fetched at 66 of its two peers' 80 Mbit/s. A block whose only holder had two
  wiped peers waited 130 s, because they fetch the lowest first. The rule, which was new, now starts when a peer has the block, and applies only to unlimited links.
- **Two waits were shorter than the documented 70 s.** Nodes that start together, and know a header whose block nobody holds, are ready only after that time; a separate run took 70.5 s.
  For one of the two reports this cause is inferred. The recorder now waits 80 s.
- **A wiped seed was ready without a peer.** It had no `peer` or `seed` option, and a node that knows no peer is ready at once, as documented. It now has a seed, and one further run passed.

An interrupted save again leaves a file without a record. The rule for files allows those that the startup has counted, unless the node had reported their blocks.

## Not checked

- Real round trips beside NAT and TCP, because the kernel had no `netem`. Also IPv6, port mapping, and more than 6 nodes.
- 256 MB blocks on limited links, with disk faults, or during the upgrade. No recorded block was larger.
- Faulty peers and power loss, which [other checks](release-0.6.md) cover.
- Hints, reads of drafts, `PATCH /v1/producers`, lists by `extra`, sorted manifests and `pool_log = "on"` in the record.
- That a known header never gets 404, except during the catch-up after a startup. A client cannot see what a node knows.
- The clients, the commands and the bridge under these faults, and the packages.
