# Promise check of version 0.3.0

Version 0.3.0 adds early writes, drafts, standing trees, a record layer and the ledger's decisions. Somebody who
wrote none of them read the code, ran processes under faults, and checked the clients' records against
[the promises](../docs/promises.md): the five main ones, and those on events, requests, readiness and bans.

**On 0ab9f9d, no run violated a promise.** Two runs on 52aa709 failed, and are explained below.

## What the older scenarios could not show

- An early write needs 2 MiB of known bytes, so a block at scale 16 never has one.
- A node serves its latest blocks from memory, so only a read after a restart is sure to check the file.
- An early write's checksums cover whatever was written. A wrong extent would pass them.

Four of the seven new scenarios therefore use scale 8 or 1 and restart every node at the end.
`test_drafted_block_files.py` truncates, rotates, repeats and reverses a draft that the receiver has written, and
reads the block after SIGKILL. All eight cases produced a file with extents.

## Runs

Each scenario ran with `blockrelay-testnet run scenarios/promise-check/NAME.toml`, followed by
`tools/check_history.py`. Three runs at a time shared 8 cores with other work. The testnet warned of the host's
load in 19 and 15 of the 19 runs of the two full rounds, so their times are no performance figures.

| Commit | Runs | Events | Reads | Faults | Result |
| --- | --- | --- | --- | --- | --- |
| 0ab9f9d | 19 scenarios, 9 to 100 processes | 105,593 | 48,571 | 118 | Passed |
| 0ab9f9d | `check_life_cycle.py`, seeds 9421 and 9422 | 73,229 | 10,194 | 147 | Passed |
| 52aa709 | The same 19 scenarios | 106,392 | 48,234 | 118 | `long-branches` missed promise 5 |
| 52aa709 | `check_life_cycle.py`, seeds 9411 and 9412 | 78,684 | 10,185 | 152 | Passed |
| 52aa709 | Six new scenarios with seed 942002 | | | | `consumer-links` violated promise 4 |
| 52aa709 | Simulated: both scenarios of 1,000 nodes, and five runs of new ones with seeds 942001 and 942002 | | | | Passed |

In the 19 runs on 0ab9f9d, promise 5 applied to 114 blocks, and the worst t95 was 2,779 ms. Five more
simulations were stopped unfinished, because together they used 14 GB of memory.

`rolling-restarts` ran as an upgrade under faults. This script took the place of `blockrelay`, so each of 40
nodes began as 0.2.0 (017ff96), and opened its directory with the new program after its first SIGKILL:

```sh
#!/bin/bash
directory=$(dirname "$0"); program=$directory/previous/blockrelay
if [ "$1" = run ]; then
  [ -e "$4.started" ] && program=$directory/current/blockrelay
  touch "$4.started"
fi
exec "$program" "$@"
```

`test_upgrade.py` and `test_drafted_block_files.py` passed with a development build that preceded both commits.

## The failures

**`consumer-links`, seed 942002.** Two wiped nodes still lacked blocks when the observation ended, 21.8 s after
their restart. They had symmetric links of 81 and 50 Mbit/s, which need 22 and 36 s for the seven blocks, so no
relay could have passed. The scenario was wrong for that seed, and now says so; its values are unchanged. As a
diagnosis, the same seed ran on 0ab9f9d with `--observation-timeout-s 90`. Every block arrived, after 64.6 s.
That is only 55% of the slower link's rate.

**`long-branches`.** Its partition starts 100 ms after block 9 is published. On the busy host, that block
had not reached the other side's producer. The harness published that producer's 270 blocks only after the heal,
within 6 s and during the catch-up, and 57 blocks took over 3 s. The checker counts that period as free of faults.
With less load and side by side, 52aa709 and 0.2.0 both passed, with a median t95 of 149 and 146 ms. The race
remains in the scenario.

A first trial of `draft-faults` (aa5ebdd, 16 nodes, scale 16) also missed promise 5, with 4.2 s, on two cores at a
load average of about 20. The simulator gave 443 ms for the same block.

## Code review

The review covered storage, the index, drafts, reconstruction, the record layer, and the paths of peers' messages
through the stream, synchronisation, fetch, transport and discovery. It found no way to hold or serve a wrong
block, to reuse a nonce, or to reach a failing check from a peer's message. The record layer was judged from
knowledge of the RFCs and of OpenSSL's interface, without their texts at hand.

| Finding | Outcome |
| --- | --- |
| An undo that got 409 still made the node read every peer's log again | Fixed in 9859c98 |
| Forged records counted fully towards a key's limit, so 12.6 million of them reset a link | They count as 1/16 since ebbec8e |
| A delta is charged to no byte budget; only its count, two per producer, is limited | Open |
| A delta's high miss rate becomes the estimate for the next three ordinary blocks | Open; not measured |

Most changes to tests follow deliberate changes of behaviour. These had become weaker:

| Test | Change | Outcome |
| --- | --- | --- |
| `WakeupLimiter` | No longer covered 200 Mbit/s, where batching now applies | Has a bound of 2.5 ms there; it was 0 |
| A draft part yields to a block | Observed 60 symbols instead of 500 | Restored |
| Fair share beside CUBIC | 300 transactions instead of 200, which dilutes the unfair first seconds | Remains |
| That test, and the uplink estimate with two peers | Run only with `pytest -m benchmark` | CI checks neither |

## Slow, but within the promises

- With three drafting producers, 6 s between blocks and no fault, t95 was 1.3 to 1.9 s (`draft-faults`, simulated,
  three seeds). The first guess was that drafts delay a block. But 5% of that scenario's pools are empty, and
  with 16 nodes the drafts lowered t95 from 1.2 to 0.44 s. The cause with 36 nodes was not isolated.
- In `overlapping-faults`, the slowest eligible node needed 20.0 and 18.2 s. It needed 14.0 s in the check of
  0.2.0, whose host had another load.
- In a simulation of `consumer-links`, a fork during a flood and a one-way partition had a t95 of 16.8 s.

## Not covered here

Power loss, which SIGKILL cannot show; fuzzing; random simulator seeds; the two scenarios of 1,000 nodes as
processes; and discovery, which the testnet disables.
