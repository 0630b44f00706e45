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

## Misses after those changes

- One or two blocks after a restart reach 50 to 79%, and one block became up to 0.19 s slower in two of
  three seeds. These transfers last a few round trips of the farthest peer. The same holds for a
  partitioned node with a good pool (35 to 68%).
- The lossy run above now takes 2.65 s instead of 3.67 s, at 63% and 48% for its two nodes. Both count
  their common peers' uplinks in full.
- [Reconnection](reconnection.md) lists the cases in which a link returns late.

## The end of a download

A trace of each link's bytes showed a downlink that was full for most of a catch-up, and then a third full
for a second. We had expected the overflow of the downlink's queue to be the cost; it is not, because a dropped
packet never occupies the link. The cause was the request window. It measured the rate of delivered replies,
which arrive in a burst after each retransmission, so one peer was given 11 MB while it sent 6 MB/s. Idle
peers then took over one request per round trip.

Mean rate in % of `tools/measure_catch_up.py simulate --set network.scale=16`, 10 nodes, kills, seeds 1 to 8.
Each row after the second removes one change.

| Variant | 1 block | 3 blocks | 3 blocks, 1% loss |
| --- | --- | --- | --- |
| Before | 58.3 | 66.6 | 62.1 |
| All changes | 64.4 | 79.5 | 72.2 |
| Without moving requests to the peer that answers soonest | 60.9 | 75.2 | 70.3 |
| Without asking a new peer before its held log arrives | 61.6 | 76.5 | 69.9 |
| Without small requests for slow peers | 66.3 | 77.3 | 70.1 |
| Peers still push retained streams on a new link | 61.8 | 77.6 | 69.4 |
| A chain's blocks still take turns | 64.4 | 78.9 | 71.3 |
| Without faster growth of a drained link's congestion window | 64.4 | 78.7 | 71.0 |

Two changes were not measured alone: the rate now counts bytes on arrival, including those behind a lost
fragment, and the server keeps 10 ms instead of three round trips of replies in the transport's queue, without
which a request cannot be moved. The node-wide rate window never limited anything in the traces, and is now a
constant.

- The faster congestion window (at least 25% per round trip while the queueing delay is below 2 ms) was
  dropped: one point is not worth a change to the stream's congestion control.
- Assigning requests by expected finish time instead of the emptiest window gave 64.9, 77.9 and 72.3, which
  is no gain. It stays because the balancing uses the same estimate.
- Windows from 1.5 round trips plus 40 ms to 2 plus 100 ms were within two points. Assuming twice the
  initial rate cost up to four.

Tests: `UnequalPeersFinishTogether`, `AsksANewPeerBeforeItAnnouncesTheBlock`, `FetchesAParentBeforeItsChild`.

## A node that has kept its pool

After a partition, a node needs 2.5 MB of each 32 MB block, in two round trips. The download window of
two blocks then leaves the links idle. With 30 missed blocks at scale 1 (9 simulated nodes, seeds 2 to 4), a window
of six blocks for such a node lowered the recovery from 2.8, 3.4 and 5.4 s to 2.0, 2.6 and 4.1 s, and raised
the rate from 24 to 41% to 33 to 58%. Filling the links would take about 15 blocks, or 500 MB, so we
stopped there. At scale 16, where the smaller window already held 36 blocks, 60 blocks gave 69 and 75%.

## What bounds the rate

Packet and record headers leave 91%. The rate's clock starts with the nearest peer's data, whereas a downlink
of four uplinks needs about five peers, each of which joins after its own handshake. That costs 0.2 to 0.4 s,
and under loss the last retransmission costs another round trip. A transfer that ideally takes under a second
therefore cannot always reach 70%, and a node that waited for its far peers would report a higher rate and
finish later. The limit that both requirements imply, 1 s plus the ideal time / 0.7, does not have that
defect. [The measurements](measurements-0.2.md#catch-up) page therefore has the times beside the rate.

## Fault: impossible figures in the report

One report had a rate of 411%, and others a first data time of over 2 s. The report charged a whole block to
a node that had received most of it before the fault's end, and read the first data time from traces that a
later restart had erased. Both fields are now `null` in those cases. Test:
`ReportHasNoRateForADownloadThatBeganBeforeTheFault`.

A catch-up of 285 blocks also seemed to start after 2 to 3 s, because a node traces only its latest 64 blocks.
Test: `test_report_has_no_first_data_time_beyond_the_traced_blocks`.

## First data under overlapping faults

In the 14 process runs of the [promise check](final-promise-check.md), 157 of 1,205 returning nodes had no data
within 1 s.

| Count | Circumstances | Worst, s |
| --- | --- | --- |
| 92 | No correct, running peer held a block that the node lacked | 6.4 |
| 51 | 1,000 processes on one host; its CPU peaked at 71 and 93% | 3.3 |
| 8 | The truncated traces above | Unknown |
| 6 | One to three peers had a block; five of these cases had 1 to 4% loss | 1.35 |
