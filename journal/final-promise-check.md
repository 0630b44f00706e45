# The final promise check

## Problem

The earlier fault scenarios were written together with the code, and the code was fixed until they passed.
This check uses new scenarios and seeds, written from the design and `docs/` without reading `src/`.
[promises.md](../docs/promises.md) lists what is promised and the rule or test for each promise.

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
