# The final promise check

## Problem

The earlier fault scenarios were written together with the code, and the code was fixed until they passed.
This check uses new scenarios and seeds, written from the design and `docs/` without reading `src/`.
[promises.md](../docs/promises.md) lists what is promised and the rule or test for each promise.

## Results

No completed process run and no power loss violated a promise. The runs used one 32-core virtual machine,
after the fix of the fault below:

```sh
blockrelay-testnet run scenarios/promise-check/NAME.toml --output-dir DIR --keep-logs
tools/check_history.py DIR
```

| Scenario | Nodes | Scale | Blocks | Faults | Events | Reads | Fault-free t95, ms | Converged after, s |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| `single-holder` | 9 | 16 | 2 | 1 | 68 | 26 | 816 | 9.6 |
| `full-size` | 12 | 1 | 5 | 7 | 242 | 106 | 796 | 7.2 |
| `rapid-blocks` | 40 | 16 | 18 | 6 | 1,852 | 874 | No such block | 2.5 |
| `producer-faults` | 50 | 16 | 9 | 8 | 1,036 | 473 | 557 | 1.8 |
| `deep-fork` | 72 | 16 | 13 | 6 | 2,472 | 1,148 | 464 | 7.3 |
| `overlapping-faults` | 100 | 16 | 8 | 8 | 1,920 | 888 | 1,448 | 2.6 |
| `thousand-nodes` | 1,000 | 32 | 6 | 8 | 12,748 | 6,176 | 1,820 | 2.9 |

Convergence counts from the last publish call or end of a fault; the limit is 15 s. The host's CPU was over
80% busy at times in `producer-faults`, `deep-fork` and `thousand-nodes`, so these times are not
benchmarks. The first attempt at `thousand-nodes` ended early, with no violation until then: the harness's
requests to paused nodes exhausted its file descriptors. It was repeated after a fix to the harness alone.

A separate pass over the histories and node logs confirmed that:

- Every node without an active fault delivered every block, parents first, including former corrupters.
- Every ban in the logs names a node that corrupted data.
- The scenarios did what they describe: `deep-fork` had two branches of five blocks, and 14 blocks of
  `rapid-blocks` were published before half of the nodes had delivered the parent.

**Power loss.** Four nodes lost power three times on the same directories, the last time with the disk
limited to 400 IOPS. Without peers, each node returned all of its confirmed blocks and events: 412 publish
replies and 3,298 events in total. One more block had been saved without a reply. Once connected, every
node had delivered all 413.

## What the results do not show

- Each scenario completed once with real processes, and promise 5 applies at most to its first block.
- The power loss is the virtual machine's: it drops unsynced buffered writes, but keeps `O_DIRECT` writes,
  tears no 4 KiB block, and any `fsync` saves all renames. It therefore tests the index and event log more
  than the syncs of block files, which only `tests/storage` covers. In the first two rounds no node had an
  unrecorded event, and the nodes never differed, so convergence had nothing to transfer.
- Pruning, checkpoints and producer rotation are in no scenario. Random simulation seeds 920001 to 920030,
  15 of them with a life cycle, passed the checker before the last fetch and readiness changes.

## Slow, but within the promises

- In `producer-faults`, a producer withheld its block for 1.5 s, and t95 was 4.9 s. After a crash of the same
  length it was 2.6 s.
- In `overlapping-faults`, one node with an empty pool, which was also wiped 4.5 s after the publish call,
  needed 15.8 s.
- Six restarted nodes in these runs were not yet ready when their run ended, 1.1 to 3.6 s after their last
  block. No rule limits that time.
- Around partitions and restarts, some DTLS handshakes failed with `unexpected
  message` or `bad signature`. No block was missing. [Reconnection](reconnection.md)
  has the cause and the fix.

## Differences between the documents and the checker

| Documented | The checker did | Change |
| --- | --- | --- |
| A ban lasts 8 s | Exempted a node that had ever corrupted data from promises 4 and 5 | Exempt for 12 s. The testnet's own check of promise 4 still exempts it for ever |
| Nodes have until the end of observation | Accepted a `held` event during the final reads | Such a block is missing. This hid 2 of 6 late nodes in `full-size.toml` |
| A correct relay is never banned | Nothing | Rule `correct-peer-banned`, which relies on `report.json` |
| Only a 4xx status promises no change | Assumed the same of 5xx | Both outcomes are allowed |
| Saved blocks survive a power loss | Nothing; only simulated disks lost power | `tools/check_power_loss.py` |

## Fault: a block with one holder arrived too late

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

## Wrong guesses

- The power loss check first failed with a held block that was not delivered although its parent was.
  Start-up had completed an interrupted save, and committed `delivered` just after the API opened. No
  document promises it earlier, so the check now waits for that event, still without peers.
- `deep-fork.toml` and `rapid-blocks.toml` first had blocks twice as large. Both passed in simulation, but
  the first converged after 14.7 of the 15 s, and the slowest possible downlink needs 16.6 s for its
  26 MB. The sizes were halved so that a failure indicates a defect.
- `full-size.toml` first had one withholding node, which in a four-node trial had no data to send. The
  second one changed the timing, and exposed the fault above.

## Repetition

One change followed these runs: a producer's stream counts as finished once half of its peers are complete.
All seven process runs were repeated on it, and both the testnet and `tools/check_history.py` found no
violation. Random seeds 10,001 to 12,100 passed too. The power losses were not repeated, because the change
does not touch storage.
