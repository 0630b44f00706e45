# Catch-up after a fault

## Problem

A returning node should receive block data within 1 s, and then download at 70% or more of what its
links allow. In a simulation at scale 32 with up to 1% loss, a killed node needed 3.7 s for three
0.5 MB blocks. The report's new `catch_ups` showed a prompt start (0.37 s) and a rate of 42%.

## Measurements

Simulated with `scenarios/catch-up.toml`, `--fidelity modelled` and no loss. Lists are seeds 1, 2 and 3;
a single value is seed 1. The rate counts only transaction bytes and short IDs, and includes the last
block's verification and save. "After" also includes unrelated scheduler and transport commits.

| Fault | Missed blocks | Scale | First data after, ms | Recovery before, s | Recovery after, s | Rate before, % | Rate after, % |
| --- | --- | --- | --- | --- | --- | --- | --- |
| kill | 1 | 16 | 166, 336, 184 | 0.83, 1.42, 0.86 | 0.82, 1.57, 1.05 | 70, 55, 64 | 77, 50, 52 |
| kill | 3 | 16 | 166, 336, 184 | 2.45, 3.25, 2.18 | 2.22, 2.96, 2.03 | 64, 63, 67 | 73, 71, 73 |
| kill | 7 | 16 | 166, 335, 192 | 5.06, 6.52, 4.71 | 4.64, 5.82, 4.40 | 71, 70, 69 | 78, 80, 74 |
| kill | 20 | 16 | 181 | 12.6 | 11.9 | 80 | 85 |
| kill | 3 | 1 | 158 | 2.28 | 2.12 | 69 | 77 |
| wipe | 2 | 16 | 120, 289, 166 | 1.58, 2.25, 1.60 | 1.39, 2.21, 1.54 | 68, 64, 63 | 79, 65, 65 |
| wipe | 4 | 16 | 124, 289, 167 | 3.01, 4.01, 2.81 | 2.76, 3.78, 2.62 | 69, 67, 68 | 76, 71, 73 |
| wipe | 8 | 16 | 161, 289, 167 | 5.68, 7.24, 5.26 | 5.22, 6.97, 5.04 | 72, 72, 70 | 79, 75, 73 |
| pause, 40 s | 20 | 16 | 0 | 12.6 | 8.7 | | 73 |
| partition, 40 s | 20 | 16 | 426 | 7.30 | 1.90 | | 53 |
| partition, 12 s | 3 | 1 | 459 | | 0.80 | | 35 |

Shorter pauses and partitions (2 to 14 s, 1 to 7 blocks) were measured only before the changes: data
within 0.6 s, and recovery in 0.08 to 1.4 s. Such a node keeps its pool and needs 8% of each block.

## Changes

The first change acts on kills and wipes, and the second on long pauses and partitions.

| Fault | Fix | Test |
| --- | --- | --- |
| A restarted node joined every stream that its peers had retained. Those hold symbols for 5% misses, so it downloaded them, waited for their timeouts and fetched the block anyway | Until its pool has supplied most of a block, a node declines the streams announced in a link's first second. It keeps their headers | `RestartedNodeDownloadsAtTheRateOfItsLinks` |
| The wrong guess was that a pool lacks old blocks. After a partition it has exactly those, yet 12 of 20 were fetched in full | Short IDs are used for as long as the pool supplies most of the latest block | `ReconnectedNodeTakesOldBlocksFromItsPool` |
| A restarted node that does not dial waited up to 1 s for a keepalive | A peer whose keepalive is overdue gets one every 200 ms. By calculation, the worst case falls from 1.08 s to 0.28 s, plus 4 round trips, after an outage of 2.25 s or more | `ReachesASilentPeerSoonAfterItsReturnOnAnIdleLink` |
| Exposed by that change: the acknowledgement of a keepalive from before a partition ended the outage, and a transfer finished 100 ms later. Replacing pings by keepalives, the first guess, changed nothing | Only an acknowledgement that resolves a packet in flight ends an outage | `ResumesSoonAfterAPartition` |

Rejected by argument, without measurements:

- Announcing no finished stream on a new link: blocks would cross a healed partition by fetch.
- Requesting only the manifest of a retained stream first: one more round trip for every good pool.
- A keepalive interval of 0.5 s on all links: twice the packets of an idle node.

## Remaining misses

- One or two blocks after a restart reach 50 to 79%, and one block became up to 0.19 s slower in two of
  three seeds. These transfers last a few round trips of the farthest peer. The same holds for a
  partitioned node with a good pool (35 to 68%).
- The lossy run above now takes 2.65 s instead of 3.67 s, at 63% and 48% for its two nodes. Both count
  their common peers' uplinks in full.
- A node that does not dial and is back within about 2 s can still wait 1.08 s plus 4 round trips.
