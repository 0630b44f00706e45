# Recovery from a backlog under load

## Problem

In 0.5.0, a burst of 12 blocks at 70% load stopped delivery until publishing ended, and a node that was killed for 3 s at such a load often never caught up.
The median t95 hid both, because newer blocks were held but not delivered. An open-loop load test showed five causes:

1. Each receiver refused a producer's ninth block in progress. All fetched it from the producer alone, behind its newer streams.
2. The ledger removed nothing meanwhile, so the pool evicted the transactions of exactly that block.
3. A fetch's priority was fixed at its start, and new blocks preceded old ones.
4. Each batch of short IDs hashed the whole pool, and retained a snapshot of it.
5. The storage rate throttled an unpruned chain of 32 MB/s after 104 minutes.

A budget of 2 GiB only moved the first limit. The policy now is that a backlog waits at its source, and that elsewhere the block that delivery waits for comes first.

## Method

Blocks have 32 MB and 150,000 transactions, of which pools lack 5%. Process runs have four nodes behind the link emulator on six cores, with their data on a
tmpfs. A script is their ledger: it adds each block's transactions 2 to 3 s early, sends its pool again after a restart, and times a block from its scheduled
publication until the last receiver's `delivered`. Builds ran on the same host, and the six cores were often saturated. `scenarios/overload/` has the same cases
for the testnet, whose restarted nodes get no pool back. Simulations are modelled, with the producer of median uplink.

## Results

| Case | 0.5.0 | Now | Limit | Target |
| --- | --- | --- | --- | --- |
| Burst of 12 at 70% of 50 Mbit/s: worst block | Undelivered at the end, 3 of 3 runs | 5.7, 5.8, 5.8 s | 5 s | 7.5 s |
| The same: time with blocks over 1.5 s | The whole run | 10.6, 10.6, 11.3 s | 12 s | 18 s |
| 3 s kill at 89 MB/s, until the lag is under 3 s | 13.3 s; twice not within the run | 4.4, 5.6, **7.1 s** | 0.8 s | 5 s |
| 3 s pause | Not run again | 1.6, 1.6, 2.2 s | 0.8 s | 5 s |
| 3 s wipe | Not run again | 6.3, 7.6, 13.8 s | 9.8 s without a pool | 20 s |
| Twice the sustainable load for 317 s at 50 Mbit/s, one run | | 67 MB/s; at most 1.3 GB per node | 77 MB/s | |
| Catch-up from one holder at 200 Mbit/s and 250 ms: list bytes over the line | | **88, 89%** | 93% | 90% |
| Catch-up through a 200 Mbit/s downlink, a block per second: received bytes; peers' t95 | | 94%; 1.1 times | | 90%; 1.1 |
| The same from three peers, whose uplinks are the limit: their use; their t95 | | 97%; **1.2 times** | | 90%; 1.1 |
| Simulated burst of 16 on 100 nodes, worst block | 9.4 s | 3.9, **4.0, 4.1 s** | 2.6 to 2.9 s | 3.9 s |
| Simulated burst of 100 on 48 nodes | | **26.2 s** | 16 s | 24 s |
| Simulated sustained rate; the rate at twice that load | 128 MB/s; a third | **128**; 136 MB/s | 192 MB/s | 160; 90% |
| Simulated burst of four 256 MB blocks, then one every 2 s, 12 nodes: worst block | | 6.0 s | About 5 s | 1.5 times |

The testnet's `run` of `burst-under-load.toml` agrees, with a worst `delivered_t95_ms` of 5.7 s. With a saturated host, the ledger's own pool updates came up to 3 s late. A pause then took 14 s, and a kill up to 21 s before the last change below.
The run at twice the load kept the ledger's pool within 12 blocks. No eviction order helps if that pool outgrows `max_pool_bytes`.

## Changes

Each row was measured on top of the previous ones, in one run unless it has several values.

| Change | Effect |
| --- | --- |
| The publish window | Simulated burst of 16, until the last block: 10.1 to 3.8 s. Burst of 12 on processes: 7.3 s. Kill: 8.2 s. |
| Fetch order, batched and repeated matches, reservations | Kill: 5.7 s. These three were not timed separately. A block with a pool of 540,000 entries now takes at most two scans. |
| A read-ahead of 32 small chunks instead of 4 | Kill: 3.8 s, on a less busy host. The fetch rose from 6 to 10 MB/s. |
| A sample decides whether an old block is matched; one download window | Catch-up from three peers: 35.0 to 36.0 MB/s, without the dips to 27 |
| Eviction of held blocks' transactions | In that catch-up, the pool stayed at 0.88 GB instead of overflowing, and memory fell from 1.65 to 1.16 GB. |
| Streams in the order of their heights ([schedule](../docs/protocol-stream.md)) | Burst of 12: 7.2, 7.2 and 7.7 s to 5.8 s. The third run had not recovered. |
| Fetches of announced blocks use the download window | Kill on a saturated host: 20.9 s to 4.1 and 20.0 s, so it was not the only cause. |
| 300 ms more before a root is replaced during a backlog | Simulated, 50 blocks at 0.2 s: 17.9 to 13.5 s. Burst of 100: 35.7 to 26.2 s. A margin of 100 s gave the same. |
| Short IDs for the pool of a node that lags by 5 s | Kill on a saturated host: 20.6 s and no recovery to 6.0 and 4.3 s; 13 fetched blocks instead of 36. It costs about 2% of the bytes at that rate, by calculation. |

### The window's size

| Blocks in the window | 3 | 4 | 6 | 8 |
| --- | --- | --- | --- | --- |
| Burst of 16 on 100 nodes, until the last block, s | 4.23 | 3.93 | 3.85 | 3.79 |
| Duplicate bytes, MB | 40 | 52 | 95 | 150 |

Six leaves a quarter of the receivers' budget for distant nodes. Peers' tips release a block, because the stream's own statuses would miss a slow disk and the fetch.
Delaying only the previous call's response would not pace a ledger that follows events.

### The storage rate

A higher rate would let a faulty producer fill the disk sooner, and an exemption for finalized blocks would not serve a ledger without finality. The burst now ends only
at nine tenths of the free space. On a 2 TB disk, a producer that sends 25 MB/s needs about 75 hours to fill it instead of 56, but the node warns after 20 hours instead of 2.4.

### A home line

A new node downloaded from eight holders through 38 Mbit/s with a queue of 1 s. The median RTT was 780 ms. The fetch window followed the link's recent minimum RTT, which came
to include that queue. With the lowest RTT of the whole transfer it is 330 to 480 ms, and 160 to 220 ms with three holders; the goal is 250. A periodic pause that drains the
queue ([experiments/fetch_drain](../experiments/fetch_drain)) gave 425 ms. Each holder sent 27 MB and served 14, without loss, so the rest is probably repeated uplink probes.
The fetch and the transport alone show it in virtual time (`FetchQueue`): 400 ms with eight holders and 54 ms with one. On links that were idle for 5 s before the fetch, eight give 258 ms.
[Grants](downlink-grants.md) later brought it to 76 ms.

## Wrong guesses and regressions

- The producer's extra roots for an idle uplink were not what slowed sustained load. Disabling them changed nothing.
- A fetch at first took the reservations of announced blocks. After a restart the backlog had them all, and new streams expired while they waited.
- Declining later blocks' streams in every catch-up without a pool hid those blocks from the node's peers for seconds. It now applies only after a start, and keeps the header.
- The window first had 48 blocks, but a node retains only 32 streams. A burst of small blocks lost its lowest ones, and random seed 4011 was still fetching them from the producer after 30 s.
- A block without a holder stalled while it waited behind its parent, and the node answered 404 for it.
- An announced block that waited for the download window was refused there by the storage rate, and kept the node catching up.

## What stands in the way

- **Sustained rate.** The producer's uplink is full at 0.24 s per block, where 0.175 s carries the needed bytes, and receivers get 7% duplicates. Single blocks
  trade surplus symbols for round trips, and a backlog pays for that surplus.
- **A backlog without a pool.** Peers give a fetch a fifth of their uplinks while they relay a new block. A 505 Mbit/s downlink was full between 256 MB blocks, and 45% full during them.
- **A late pool.** Only a fetch matches again. If most pools are late, the stream carries the whole block.

## After the shorter packet headers

Simulated with modelled nodes:

- A wiped node fetches from one holder at 200 Mbit/s and 250 ms with 87% of the line for 13 blocks, and 91% for 41. Before, it was 86 and 90%, so the short run's miss is its start.
- The burst of 100 on 48 nodes takes 25.1, 22.8 and 25.5 s (seeds 1 to 3), against a target of 24. In the first, the producer's uplink was full throughout, so only fewer surplus symbols can help.

## Further changes to the recovery

Simulated with modelled nodes unless stated. Each row has one run.

| Cause | Change | Effect |
| --- | --- | --- |
| A paused node first acknowledged the packets in its socket, which ended the outage. The later ones then counted as congestion, over a round trip of 3 s, so each peer sent 30 kB/s for 5 s. | No loss from before an outage's end counts | `fault-at-peak.toml` with a pause: 7.7 to 1.8 s |
| A holder read and hashed an older block for its short IDs, and read it again for the misses | It keeps the IDs of the blocks above its lowest peer's tip | Seven blocks from two holders: 2.3 to 1.6 s |
| The ledger refilled the pool while blocks waited, and each requested a window of transactions before its first sample returned | The six lowest blocks take a sample when the tip rises | Processes at scale 2, with a ledger that resends five blocks per second after a kill: no recovery in 12 s of load, 3 of 3 runs; now 4.9, 6.5 and 5.6 s |
| Seed 12006: the byte limit, and not the count, dropped a cut-off producer's lowest streams | Streams that no peer has completed have the publish window's size | 41 violations to none; 21 to 2 MB fetched |
| Seed 13024: a node 44 blocks behind on a 2.8 Mbit/s downlink received 180 kB per streamed block, where a fetch takes 105, and also fetched those blocks | Three rules, below | 37 violations to none, with 2.6 s to spare |

| Rules for seed 13024 | Violations |
| --- | --- |
| A: join no stream of a block that is being fetched, while the pool is ineffective | 5 |
| B: join only every eighth stream from 32 heights above the tip on, likewise (measured without that eighth) | 9 |
| C: start no fetch while the stream waits behind its parent's (measured for any lower block) | 27 |
| A and B; A and C | 5; 8 |
| All three | 0 |

They change no time of `burst.toml` or `burst-under-load.toml`. With three of 24 nodes killed or wiped at scale 8, recovery went from 13.1 to 12.7 s and from 21.5 to 21.4 s.

What failed:

- Retaining 64 streams instead of 32 left seed 12006 at 47 violations.
- Leaving a stream once its fetch had started gave seed 13024 64 violations. Leaving every far stream that had a holder gave seed 12006 310, because a burst looks the same.
- Declining far streams whatever the pool has was not tried: a wiped node would later fetch 32 MB instead of 2.6.
- Counting any data from a peer as the fetch's progress, and moving no request, cut the duplicates by a quarter. It did nothing for the [slow sole holder](bug-slow-sole-holder.md): 92 and 101 s against 92.

Short IDs could also be cached themselves, in a fifth of the memory. That costs a pass over each block, while the IDs only outlive it.

### The table again

Processes shared three cores with their ledger and the emulator, which were 69 to 98% busy. Simulations are modelled, with one seed.

| Case | Result | Limit | Target |
| --- | --- | --- | --- |
| Processes, 4 nodes at scale 2: burst of 12 at 70%, worst block from its publish call | 5.3 s, plus at most 1.1 s of a late call | 5 s | 7.5 s |
| Processes, 3 nodes at 89 MB/s: pause, until the lag is under 3 s | 2.1, 2.0, 1.4 s; before these changes 1.8, 1.4, 3.2 s | 0.8 s | 5 s |
| The same with a kill, before the early sample | **9.7**, 3.6, 4.4 s; before these changes 3.6, 3.4, 4.0 s | 0.8 s | 5 s |
| The same at the end of the round, on cores that were 96 to 99% busy | **11.8**, 2.7, 4.6 s; a wipe **did not recover** in the remaining 11 s of load, 3 of 3 runs | 0.8 s | 5 s; 20 s |
| Processes, 4 nodes at scale 2 and 89 MB/s: kill | 3.3, 3.1, 3.1 s; 0.5.0 took 8.5 s, and once did not recover in 18 s | 0.8 s | 5 s |
| The same: wipe, with a checkpoint and the pool sent again | 4.3, 3.7, 3.3 s | | 20 s |
| Processes, 3 nodes at 50 Mbit/s: twice the load for 310 s | 74 MB/s; at most 1.3 GB per node; blocks took 0.6 s again 3.7 s after the backlog's last call | 77 MB/s | |
| Simulated burst of 100 on 48 nodes | 23.1 s | 16 s | 24 s |
| Simulated kill and wipe at 89 MB/s, with no pool for the missed blocks, before these changes | **12.4** and **20.6 s** | 9.8 s | 5 and 20 s |
| 256 MB on 12 simulated nodes: burst of 5 at 70%, worst block | 8.1 s | 5.9 s | 1.5 times |
| The same, one every 2.8 s: 3 s pause | 1.9 s | | |
| The same: kill and wipe, with no pool for the missed blocks | **16** and **33 s** | 8.9 and 17 s on idle links | 1.5 times |

During a recovery the other nodes' worst block took 0.8 to 2.8 s at scale 2, against 0.8 s with 0.5.0, and up to 4.5 s with three nodes at scale 1, whose producer's uplink was
full. That misses the target of 1.1 times; the cause was not traced. The run with 9.7 s had a ledger that was up to 2.8 s late, which led to the early sample. The ledger of the long run kept its pool within 12 blocks.

## Third round: a recovery's effect on the other nodes

### The regression tests on 0.5.0

Each test was copied to the source of 0.5.0, with that version's names for the fetch's modes, and failed there.

| Limit of 0.5.0 | Test | Result on 0.5.0 |
| --- | --- | --- |
| The ninth block in progress | `NoBlockOfALongBurstIsRefused` | Fails |
| Eviction of the awaited block's transactions | `test_full_pool_keeps_the_transactions_of_a_missing_block`, in its first form | No other transaction is evicted first |
| A fixed fetch priority | `CompetitorsShareThePeersAndOvertakeAHigherBlock`, `MatchesAgainWhenThePoolHasGrown` | 270 ms instead of 80; 7.5 MB instead of 4.3 |
| A scan of the pool per batch | `HashesALargePoolOnlyOnceOrTwicePerBlock` | 12 scans |
| Stale estimates around a hub | `NineTenthsOfTheSinglePeerNodesThatStartTogetherFindTheirRates` | 46 of 100 Mbit/s |
| The storage rate | `DefaultsAdmitAnyRateUntilTheDiskIsNearlyFull` | Fails |

The load of a hub's network thread has no test, and was not measured again.

### Why recovery was slow on three cores

Five processes on six cores recovered from a kill in 3.1, 3.5 and 3.2 s, and from a wipe in 6.2, 4.1 and 3.7 s, so the earlier misses needed a slow host. One later run
reproduced them with 16.6 s. In it, a tmpfs wrote 250 MB/s instead of 3 GB/s, and the ledger took 0.4 s instead of 0.08 s to send one block's transactions. That is the chain's
interval, so the restarted node's pool stayed 4 to 6 s behind the chain, and its tip followed its pool. The ledgers of the other nodes were 2 s late too. A relay cannot replace
that pool: the peers' spare uplinks supplied 19 MB/s, or 0.6 blocks per second. **A node recovers only as fast as its ledger sends its pool faster than the chain runs.**

The testnet could not show any of this, because its restarted nodes never got the missed blocks' transactions. `resends_pool` now sends them.

### Why the others slowed down

A trace of the producer's roots and of its peers' confirmations showed three causes.

1. **The fetch used up the link's fair share.** The returning node then got its symbols only when no other link could send, and so did its subtree.
2. **A dead peer stayed a root.** The other stripes completed each block before the producer's stall timeout, so it recorded no failure. The peer's other neighbours did. After
   the restart the producer gave it a quarter of the stripes, they ignored its offers, and no peer confirmed those stripes for a second.
3. **Trees were not repaired during a dense chain.** Each stream postponed the next round, which left one in 2 s, but the producer used a changed tree after the time of sixteen
   normal rounds. Two stripes then reached nobody in every block. With a backlog's exact limits, t95 stayed above 1 s for ten blocks.

The table has the other nodes' t95 in ms during the recovery, as median / worst. It is simulated at 89 MB/s, with a peer of the producer killed for 3 s and no pool sent again.
Without a fault t95 is 295 to 417 ms. The worst values include 360 ms for which the testnet held back one block to fill the restarted pool.

| Variant | 5 nodes, seeds 1 and 2 | 24 nodes, seeds 1 and 2 |
| --- | --- | --- |
| Before | 773 / 1,216; 498 / 1,559 | 559 / 927; 562 / 918 |
| A: bulk messages leave half of a link's credit to its symbols | 503 / 1,143; 489 / 1,423 | 528 / 954; 559 / 1,031 |
| A, and bulk gets a sixteenth of a contended uplink instead of a fifth | 509 / 1,146; 488 / 1,315 | 568 / 944; 531 / 998 |
| A, and a root without a status has failed (2) | 521 / 853; 398 / 796 | 442 / 804; **904 / 1,238** |
| A and 2, and a node that catches up claims a sixteenth of its uplink | 521 / 853; 403 / 796 | 435 / 804; 929 / 1,242 |
| A and 2, and no postponed rounds in a dense chain (3) | 530 / 855; 396 / 802 | 443 / 810; 448 / 820 |
| **2 and 3, and a separate budget for bulk messages (1)** | 526 / 907; 403 / 1,014 | 458 / 804; 459 / 827 |

A was slightly faster than the separate budget, but it starves a fetch on any link whose symbols exceed its share, and the fetch is the guarantee. Change 2 alone exposed cause 3.
It also exposed a draft that waited behind the symbols for silent roots, which now get only idle uplink. On five processes, the others' worst block after the restart fell from
1.24, 1.34 and 1.21 s to 0.83 and 0.66 s; the third run was the one with the slow host, at 2.95 s. Recovery took as long as before.

With 1,000 simulated nodes, a block every 0.4 s and two killed peers of the producer, t95 rose to 2.7 s in both versions, and then on to 4.8 s only in the old one. The producer's
uplink was full; that run preceded the new [start of a series](series-start.md).

**What stands in the way.** Without one of its four peers, a producer's block takes 1.1 to 1.5 times as long even while nobody fetches. Each change of a root also suspends the trees for 0.65 s.

### Fetches of a backlog's waiting blocks

At twice the sustainable load, four processes on 50 Mbit/s carried 62 MB/s of a possible 77, and started a fetch for nearly every block. The stage times of consecutive blocks
showed that all those fetches began at one instant: the completion of an earlier block. Its child had just received its first symbols, so its rate looked like a stall. The later
blocks counted as supplied only through their parents, and followed. Their streams still completed them, but their short IDs had taken up to a fifth of the producer's uplink.

A stream now has 300 ms from its parent's completion. The same case in the simulator rose from 62 to 77 MB/s, without a fetch. If the parent's stream fails, its descendants
are still fetched at once, so a catch-up does not pay that time for each block.

### A restart during a large block

A node that is killed during a 256 MB block loads its pool from the log while it already fetches. It matches that partial pool, and fetches 24 to 52% of the block instead of 5%.
[Waiting for the restoration](../experiments/restoration_wait) fetched only the 5%. With one core beside two busy threads, however, it held the block 5.1 and 8.0 s after the
restart, against 5.4 and 5.3 s: the restoration alone took 2.4 and 3.3 s, and the match and the verification 2 to 4 s. Processor time is the limit there, so the change was not kept.

### The table for 0.6.0

Seeds 8501 to 8503, at scale 1. Process runs are the testnet's, with four nodes on six cores and their data on a tmpfs; most of them warned of a busy host. The catch-up and the
long run used the script of [Method](#method). A recovery ends when the node has the missed blocks, and no later one is over 3 s late.

| Case | Result | Target |
| --- | --- | --- |
| Processes, `burst-under-load.toml`: worst block; time with blocks over 1.5 s | 5.7, 5.7, 5.6 s; 11.4, 11.6, 11.5 s | 7.5 s; 18 s |
| Simulated `burst.toml`, worst block; with 100 blocks on 48 nodes | 3.3, 3.4, 3.4 s; 18.1, 16.9, 16.9 s | 3.9 s; 24 s |
| Processes, `fault-at-peak.toml`: kill; pause | 4.5, 4.1, 4.5 s; 1.3, 1.7, 1.2 s | 5 s |
| The same: wipe, without a checkpoint | **22.3**, 16.1, 19.5 s | 20 s |
| Simulated `sustained.toml`: worst block at 160 MB/s; the rate at twice that load | 1.3, 1.1, 1.1 s; 166, 192, 188 MB/s | 144 MB/s |
| Nine processes, 40 blocks behind: received bytes; the old blocks' lists, over the line | 96, 96, 96%; 89.3, 90.5, 90.7% | 90% |
| The same: the peers' median t95, over that before | **1.16, 1.17, 1.14** | 1.1 |
| Four processes at 50 Mbit/s, twice the load for 299 s, one run | 76.6 MB/s; 1.2 GB per node; the backlog ended 302 s later | Twice 300 s |
| Simulated 256 MB on 12 nodes, over `limit_ms`: burst of 5 | 1.32, **1.66**, 1.33 | 1.5 |
| The same: kill, which took 2.5 to 2.7 s; wipe, until the missed blocks are held | **1.99, 2.05, 1.56**; **1.67, 1.63**, 1.32 | 1.5 |
| Processes, `large-fault-at-peak.toml`, two seeds: kill; pause; wipe | **14.9, 4.1 s; 18.0, 3.8 s; 72, 37 s** | 1.5 times 2.1 s; 1.5 times 19 to 20 s for a wipe |

What stands in the way:

- **Spare uplink.** `limit_ms` assumes idle links. The wiped node of seed 8501 needs 279 MB from peers with 31 MB/s in all, of which the chain's streams take 22 or more. On 12 nodes, its
  peers relay a block for 60% of the time, and a larger share for the fetch would come out of their t95.
- **The peers' t95.** A peer gives a fetch up to a fifth of its uplink during a block. A sixteenth gave no consistent gain in the simulator. On four nodes at peak load, the others' median
  t95 during a recovery was 1.2 to 5.6 times the earlier one, and their worst block 2.9 s, including publish calls that were up to 1.8 s late.
- **256 MB on four processes.** In seed 8501 the two relays have 53 and 65 Mbit/s, so the network is near its capacity without a fault. Four of the six runs had an emulator that was over 40 ms late. After the wipes, the nodes
  received 2.2 and 3.6 times the required bytes, and some later blocks arrived last. The default pool holds only three such blocks, so it has probably evicted their transactions; that was not traced.
- **Promise 5 beyond capacity.** The long run violated none of promises 1 to 4 in 5,984 reads. A call waited for at most 0.6 s, but the calls fell 299 s behind their schedule, and 26 of 1,496 blocks took
  3.0 to 3.1 s from their call.
