# The testnet's limit

**Problem.** `floor_ms` counts only the producer's uplink. It was 378 ms in the field, where slow downlinks force about 600, so a ratio to it
said nothing about the headroom. An earlier bound took each node's need and the producer's start time from the run, so a slower relay raised it.

**Decision.** [`limit_ms`](../docs/limit.md) uses the scenario alone. Its definition was fixed before any tuning, and is not to be changed to meet a target.

| Scenario (simulated, seed 1) | `limit_ms` | Independent estimate |
| --- | --- | --- |
| `capacity.toml`, 100 nodes, 2 blocks | 2,178 to 2,179 | 2,200 |
| `field.toml`, 300 nodes, 10 blocks | 544 to 702, median 573 | 610, worst 860, for 1,000 nodes |

Three points were open, and each is decided in the direction of the lower limit:

- **The quickest flow to each node** through all uplinks is not computed. It assumes that every byte comes from the producer, whereas peers can
  supply what their pools hold. The remaining three bounds need one shortest-path search per block, so 8,000 nodes cost nothing.
- **A later height does not raise an earlier block's limit,** because the block that delivery waits for should go first. Competitors do raise each
  other's, because no order among them is right for every node.
- **Backlog uses the scheduled times,** not those of the publish calls, which a slow relay can delay and bunch.
