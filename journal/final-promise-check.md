# The final promise check

## Problem

The other fault scenarios were written together with the code, and the code was fixed until they passed.
This check uses scenarios and seeds written from the design and `docs/`, without reading `src/` or the
testnet's code. [promises.md](../docs/promises.md) lists what is promised and the rule or test for each
promise. [Version 0.1.0](#the-check-of-version-010) had the first check. Since then the index became a
[bounded working set](bounded-index.md), and catch-up, the spread from one holder and reconnection changed.

## Additions for version 0.2.0

| Risk | Addition |
| --- | --- |
| A missed lookup delays a delivery until a restart repairs it | Rule `late-delivery`; only the final state was checked before |
| A lookup reports an absent block as pruned, or fails | Rule `wrong-read-status` |
| The saved tip or height index contradicts the event log | The power loss check compares them |
| The power loss load never left the working set, and its nodes never differed | Two separate pairs, old parents and repeated publish calls |
| The code was fixed against the first seven scenarios | Seven new ones, sized so that the links can finish in time |

A test makes each new rule fail. No scenario was changed after its first run.

## Results

Neither the testnet nor the checker found a violation on commit 53d297d. A separate pass over the logs found
[a fault in the testnet](#fault-a-paused-test-node-keeps-corrupting-data). The host was one 32-core virtual machine.

```sh
blockrelay-testnet run scenarios/promise-check/NAME.toml --output-dir DIR --keep-logs
tools/check_history.py DIR
```

| Scenario | New | Nodes | Scale | Blocks | Faults | Events | Reads | Worst fault-free t95, ms | Converged after, s |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| `long-branches` | Yes | 14 | 1 | 600 of 20 kB | 6 | 28,401 | 13,204 | 241 | 1.7 |
| `long-chain` | Yes | 16 | 1 | 705 of 30 kB | 7 | 55,960 | 25,092 | 760 | 1.2 |
| `full-size-catch-up` | Yes | 20 | 1 | 5 | 7 | 278 | 133 | 1,680 | 2.8 |
| `unstable-links` | Yes | 48 | 16 | 8 | 9 | 1,174 | 614 | 594 | 2.1 |
| `isolated-holder` | Yes | 60 | 16 | 3 | 4 | 724 | 244 | 482 | 8.5 |
| `mass-wipe` | Yes | 80 | 16 | 12 | 3 | 3,392 | 1,742 | 441 | 2.2 |
| `thousand-restarts` | Yes | 1,000 | 32 | 5 | 7 | 12,228 | 5,556 | 1,460 | 1.5 |
| `single-holder` | | 9 | 16 | 2 | 1 | 68 | 26 | 802 | 10.5 |
| `full-size` | | 12 | 1 | 5 | 7 | 252 | 108 | 774 | 5.2 |
| `rapid-blocks` | | 40 | 16 | 18 | 6 | 1,840 | 874 | No such block | 1.9 |
| `producer-faults` | | 50 | 16 | 9 | 8 | 1,036 | 473 | 552 | 1.7 |
| `deep-fork` | | 72 | 16 | 13 | 6 | 2,476 | 1,148 | 456 | 6.3 |
| `overlapping-faults` | | 100 | 16 | 8 | 8 | 1,934 | 888 | 1,423 | 2.6 |
| `thousand-nodes` | | 1,000 | 32 | 6 | 8 | 12,752 | 6,198 | 2,255 | 2.9 |

Convergence counts from the last publish call or end of a fault; the limit is 15 s. The times are not
benchmarks: three runs shared the host, and 1% of the packets left the emulator 623 ms late in
`thousand-nodes` and 66 ms late in `thousand-restarts`.

The separate pass, which shares no code with the checker, confirmed that:

- Every node without an active fault delivered every block, parents first. Every successful read had the
  published bytes. The seven failed reads were on nodes that corrupted data until the end.
- All 869 bans in the logs name a node that had been told to corrupt data.
- No log has a DTLS failure other than a timeout, unlike in the first check.
- `long-branches` had two branches of at least 270 blocks. In `long-chain`, nodes returned 300 to 636 blocks
  behind, and 42 deliveries had a parent that was more than 256 deliveries old, at most 638.
- One node alone held two blocks at the heal of `isolated-holder`, and 11 after the wipe of `mass-wipe`.
  All 781 reads that followed a wiped node's readiness in that run succeeded.

`long-chain` differs from its comment: the competitors at heights 22, 23 and 341 were published just after
the heal, when their producer had the parents and the tip was above 640, and not during the partition.

**Power loss.** Four nodes lost power three times on the same directories. Version 0.1.0 wrote the first
round, so the check also upgraded the format after a power loss. The last round had a disk limit of 400 IOPS.
Without peers, each node returned all of its confirmed blocks and events: 2,428 publish replies and 16,466
events in total. Tips and height listings agreed with the logs. Once connected, each node fetched 234 to 483
blocks per round, and finally had delivered all 2,296.

**Random simulations.** Seeds 940001 to 940100, half with a life cycle, passed the simulator's checks and the
history checker. Seeds 30001 to 33000 passed the simulator's checks alone.

## Fault: a paused test node keeps corrupting data

One block of `unstable-links` had a t95 of 16.7 s, against 0.9 s in simulation. Four eligible nodes depended on
one link, to node 14. That node's `corrupt_symbols` fault had begun and ended while it was paused, yet it was
banned six times, up to 24 s after the fault's end. The four nodes got the block 0.8 to 1.2 s after another
path had healed.

Six nodes reproduce it. A `corrupt_symbols` fault between two blocks causes five bans if it lies inside a pause
of the same node, and none otherwise. This points to the testnet's switch of a stopped process back to correct
behaviour, and not to the relay. The history of `unstable-links` therefore calls node 14 correct when it was
not, and `correct_peer_bans` is empty because it omits former corrupters. The only other bans more than 1 s after a
fault's end were three in `overlapping-faults`, at the moment when paused nodes resumed.

The runner selected the behaviour with three signals, and a stopped process handles pending signals in any
order. It now writes the behaviour to memory that it shares with the node. The test
`test_corruption_that_ends_during_a_pause_does_not_continue` failed in two of three runs without the fix.

All 14 process runs and the 100 random seeds were repeated on that commit, 38fcbfd, and neither the testnet nor
the checker found a violation. `unstable-links` had no ban outside a fault, and its worst t95 was 2.3 s. The
power losses were not repeated, because the program `blockrelay` is byte for byte the same.

## What the results do not show

- Each scenario ran twice with this `blockrelay`. Promise 5 applies to 42 blocks, of which only two had 32 MB at scale 1.
- Promise 4 is checked at the end of a run, so no rule limits a delay in mid-run, such as the one above.
- The power loss is the virtual machine's: it drops unsynced buffered writes, but keeps `O_DIRECT` writes,
  tears no 4 KiB block, and any `fsync` saves all renames. It therefore tests the index and event log more
  than the syncs of block files. No power loss interrupted the upgrade itself.
- Pruning, checkpoints and producer rotation occur only in the random simulations, on short chains.
- At most 209 held blocks waited for delivery, so no delivery needed several transactions.
- Six restarted nodes were not yet ready when their run ended, 0.7 to 1.5 s after their last block.

## Slow, but within the promises

- `single-holder` has the smallest margin: 10.5 s, against 9.6 s in version 0.1.0. One copy needs 5 s.
- In `producer-faults`, a producer withheld its block for 1.5 s, and t95 was 4.7 s. After a crash of the same
  length it was 2.5 s.
- In `overlapping-faults`, the slowest eligible node needed 14.0 s.

## The check of version 0.1.0

The seven older scenarios and three power losses (412 publish replies, 3,298 events) showed no violation after
the fix below. Some DTLS handshakes failed around partitions; [reconnection.md](reconnection.md) has the cause.

### Differences between the documents and the checker

| Documented | The checker did | Change |
| --- | --- | --- |
| A ban lasts 8 s | Exempted a node that had ever corrupted data from promises 4 and 5 | Exempt for 12 s |
| Nodes have until the end of observation | Accepted a `held` event during the final reads | Such a block is missing. This hid 2 of 6 late nodes in `full-size.toml` |
| A correct relay is never banned | Nothing | Rule `correct-peer-banned`, which relies on `report.json` |
| Only a 4xx status promises no change | Assumed the same of 5xx | Both outcomes are allowed |
| Saved blocks survive a power loss | Nothing; only simulated disks lost power | `tools/check_power_loss.py` |

### Fault: a block with one holder arrived too late

The first simulation of `overlapping-faults.toml` violated promise 4. Six of a producer's eight peers
crashed while its block spread and restarted with empty pools; the other two withheld data. No other
correct node held the block 16.8 s after the restart. With a longer observation it arrived after 26.7 s,
so it was late and not lost. The producer's uplink needs 4.7 s for one copy, and was sending nearly one
for each peer. `single-holder.toml` reduces this to nine correct nodes, and `full-size.toml` failed in the
same way. [fetch.md](fetch.md) has the fixes. No scenario was changed after it had failed.

| Simulated recovery from the last fault, s (limit about 15) | `single-holder` | `overlapping-faults` | `full-size` |
| --- | --- | --- | --- |
| Before | 20.9 | 26.7 | Over 15.5 |
| With random chunk choice and cancellation | 12.9 | 16.9, still a violation | Over 15.5 |
| Also, restarted nodes join the producer's stream | 9.0 | 3.9 | 9.0 |

### Wrong guesses

- The power loss check first failed with a held block that was not delivered although its parent was.
  Start-up had completed an interrupted save, and committed `delivered` just after the API opened. No
  document promises it earlier, so the check now waits for that event, still without peers.
- `deep-fork.toml` and `rapid-blocks.toml` first had blocks twice as large. Both passed in simulation, but
  the first converged after 14.7 of the 15 s, and the slowest possible downlink needs 16.6 s for its
  26 MB. The sizes were halved so that a failure indicates a defect.
- `full-size.toml` first had one withholding node, which in a four-node trial had no data to send. The
  second one changed the timing, and exposed the fault above.
