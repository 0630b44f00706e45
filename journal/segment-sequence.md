# A list's segments as one flow

**Problem.** `capacity.toml` took 4.85 s against a limit of 2.2, and segments lost to one whole stream. Figures are t95 in ms with modelled nodes.

## Where the 2.6 s went

A trace counted each stream's symbols at each node: 200 nodes, seed 1, two blocks. Each row removes causes from the scenario.

| Oracle | First block | Second | Producer's symbols over the need |
| --- | --- | --- | --- |
| None | 4,381 | 4,739 | 2.5, 2.9 |
| Idle cores and a fast disk | 4,508 | 4,532 | |
| No gossip, but uplinks of 14 to 164 Mbit/s | 4,195 | 4,502 | 2.2, 2.2 |
| The same with 89 Mbit/s everywhere | 4,074 | 3,565 | |
| All three | 4,175 | 3,357 | 2.2, 1.7 |

Neither the machine nor the gossip was the cause. The producer's uplink was full for 4 s, and the nodes received 50 Mbit/s of their 89.
A segment that waited behind its predecessor looked stalled. Its nodes changed parents (10 to 17% duplicates) and raised their limits. A limit is the highest
of a subtree, so one node's guess reached the producer, which sent it before the next segment. That segment then waited longer. In addition, the seal's
need of 100% entered the need history, so that the producer encoded one segment whole: 20 times the need.
