# Reconnection

## Problem

A restarted, resumed or reconnected node should receive block data within 1 s. Long outages and
overlapping faults missed that, and process runs logged handshake failures with `bad signature` and
`unexpected message`. The simulator could show neither failure, because its records name their session.

`node_bench` therefore runs two real DTLS endpoints in virtual time. Each trial has faults of up to 60 s
that start within four round trips of the previous one's end. It measures the time until packets flow
in both directions; a handshake and the first packet take 3 to 3.5 round trips.

## Flights of different handshakes

A DTLS 1.2 record does not name its handshake, and both nodes keep their ports. OpenSSL buffers any
record with a plausible message number. A new dial thus accepted the retransmitted server flight of an
abandoned one (`bad signature`), or the peer's old client flight (`unexpected message`).

The columns are for three random faults with 2% loss and 5 ms of jitter, in 500 trials at 50 ms RTT.
Each row after the second includes the one before. Keys are random, so repeated runs differ a little.

| Variant | p99, s | Worst, s | Remaining cause |
| --- | --- | --- | --- |
| Before | 4.37 | 4.78 | |
| A client accepts only the records of its stage, and starts again on a new cookie or an alert for its Finished message. An unanswered dial yields. The server retransmits only on request. | 0.92 | 5.57 | A resumed server answers two dials at once, and jitter reorders the replies |
| The session ID repeats the client random, and the server's timer is back. Timeouts count from the reading of a record, not its arrival. | 0.97 | 4.77 | A resumed client answers a flight whose server has expired |
| Handshakes expire before input is read, and a client before its server. An old link does not suppress the alert. | 0.95 | 1.20 | A late ClientHello starts a second server session: 1 of 2,000 trials, but 53 times in one overloaded process run |
| **One server session for each client random** | 0.96 | 1.12 | Only timeouts in 2,000 trials |

| Three faults; median / p99 / worst, s | Before | After | One node of each version |
| --- | --- | --- | --- |
| 50 ms | 0.18 / 3.03 / 4.22 | 0.18 / 0.42 / 0.45 | |
| 50 ms, loss and jitter | 0.35 / 4.37 / 4.78 | 0.22 / 0.96 / 1.12 | 0.28 / 3.80 / 4.68 |
| 250 ms | 0.88 / 4.88 / 5.28 | 0.77 / 1.05 / 1.35 | |
| 250 ms, loss and jitter | 0.90 / 4.98 / 5.42 | 0.84 / 1.78 / 2.84 | 0.90 / 4.90 / 6.11 |

Restarting an unanswered dial at every call was worse than before: it discarded replies in flight, and
the worst partition at 250 ms took 1.55 s instead of 1.15 s. A dial is now renewed after 2.5 s. The
tests are `InterruptedHandshakeTest.*`.

## Other faults

| Fault | Fix | Measured | Test |
| --- | --- | --- | --- |
| A restarted node's alert made its peer dial. If that dial won and the peer had `--no-discovery`, it refused its own outbound link, and the node waited 30 s. | A restored link keeps its direction | Two processes, 120 ms RTT: 31 s in 2 of 13 restarts; now at most 0.47 s in 20 | `RestoredInboundLinkRemainsInbound` |
| A wiped node that does not dial waited up to 1 s for its only peer's keepalive | A node with few links sends one every 0.5 s | Two processes, 20 ms RTT, 20 restarts: the worst fell from 1.19 to 0.70 s | `KeepsASingleIdleLinkMeasuredWithTwoPacketsPerSecond` |
| After a minute, the redial interval grew to 10 s | Only a node with discovery and another link backs off | See the 300 s partition below | `NeverBacksOffWithoutDiscovery` |
| With discovery, the sides of a partition met again only at a random dial | Timed-out outbound peers are redialled for 10 min | Only by the test | `RedialsATimedOutPeerUntilItIsRemovedOrExpires` |

Dialling saved inbound peers was rejected by argument: `--no-discovery` forbids it, and a wiped node has
none. A peer that has a block to announce already pings every 200 ms.

Moving a node's first keepalive from 1 s to 0.5 s made two `UplinkProbe` tests fail; in one, the estimate
stayed at 40 Mbit/s on a 4 Mbit/s link. The first interval remains 1 s. That dependence on the
keepalives' phase was not investigated.

## Time to the first block data

Simulated with `scenarios/catch-up.toml`, scale 16, two 3.2 MB blocks, up to 1% loss and seeds 1 to 12.
The outage is longer by 1.37% for each seed. Cells are the median and the worst, in ms.

| Outage | Kill, before | Kill, after | Partition, before | Partition, after |
| --- | --- | --- | --- | --- |
| 1 s | 204, 577 | 204, 577 | 173, 331 | 173, 331 |
| 5 s | 204, 578 | 204, 578 | 201, 347 | 201, 347 |
| 15 s | 249, 644 | 204, 578 | 435, 802 | 422, 802 |
| 60 s | 241, 734 | 290, 687 | 519, 908 | 435, 819 |
| 300 s | 287, 1,080 | 241, 687 | 3,867, 5,306 | 440, 787 |

The worst wipe fell from 1,079 to 687 ms. Pauses give 0 to 1 ms, because the socket already holds block
data; that figure says nothing about the link.

With 24 processes and 1.6 MB blocks, `deep-fork.toml` logged 9 failures from mixed flights before and
none after, and `overlapping-faults.toml` none in either version. The shared host's CPU was saturated.
A restarted node had a link 0.15 to 1.06 s after its start (before: 0.04 to 0.87 s), but the first data
took up to 4.4 s (before: 4.7 s); the simulation of `deep-fork.toml` gives at most 0.49 s. With 72
processes on the same two cores, both versions failed promise 4 at the 15 s observation limit. The two
nodes whose logs were read did hold the blocks by the end of the run.

## Remaining misses

- A fetch starts 6 round trips after the dial. A node whose nearest peer is over about 160 ms away
  therefore needs more than 1 s, and a partition's end adds up to 0.3 s.
- A node that does not dial, has missed no block and restarts within 2 s still waits up to 1 s for a
  keepalive if its only peer has 8 links.
- With discovery, a partition of more than 10 min heals at the next random dial.

## A refusal that outlived a link

Random seed 710713 broke promise 4, in 0.3.0 too. A node banned its three peers, whose redials it refused, so they
waited 30 s. It reconnected to them after 8 s, and was then banned itself. Its own redials were now refused, and the
peers were still waiting, so it was isolated for 22 s. An accepted link now ends the delay of an earlier refusal.
