# Transport

## Problem

A link is idle for 60 s and then carries a burst of about 200 ms, which is less than the longest RTT. The burst therefore ends
before most of its feedback arrives, and t95 is proportional to how close to the uplink's rate it runs from its first packet.
TCP and QUIC would need six flights of slow start for 0.9 MB, and would run ten controllers against one shared bottleneck. They
were not built or measured.

Unless stated otherwise, the figures come from `transport_bench` and `transport_test` in virtual time: one sender, ten peers,
RTTs of 30 to 250 ms. They describe version 0.2.0; rate-control.md has its successor.

## Decisions made by reasoning

- **An arrival time for every packet** costs about 3 B. It gives one-way delays, so the reverse path, the acknowledgement delay
  and a descheduled receiver do not affect the estimate.
- **Minima and lower envelopes, not means.** Jitter, batching and stalls only add delay. A least-squares fit would read a train
  that a stall has compressed as a very fast uplink.
- **Nothing bypasses the pacer**, not even acknowledgements. A packet that did would wait just as long in the router.
- **A timeout sends a ping, not data.** A peer that stalls for 50 ms then causes no duplicate symbols.

## Faults found, and what each fix gained

| Fault | Cause | Fix | Before | After |
| --- | --- | --- | --- | --- |
| Probes repeated under 10 ms jitter at 3 Mbit/s | No train that fits in the queue reaches 3% error | Accept a train that cannot be longer | 2.72 bytes sent per useful byte | 1.06 |
| The estimate crept upward with 1 ms batches | The maximum of noisy rate samples is biased | Raise it only to a proven lower bound; also 1.5% excess instead of 2%, which alone gains 0.5 ms | 103.0%, 5.9 ms delay | 100.6%, 3.8 ms |
| Delivered datagrams were reported lost at 30% loss | 8 ranges covered too few packets to survive a lost acknowledgement | 32 ranges | 37.8% reported | 30.2% |
| No estimate with a queue of two packets | A fit required four points | Two points give a provisional rate | 333% | 100% |
| The rate ran away with that queue | Losses were detected after their interval had been evaluated | A moving average of loss undoes increases | 62% loss | 13% |
| A 3 Mbit/s uplink that halved kept a full queue | The same late losses hid the overload | Use the loss of the three preceding intervals | No convergence in 20 s, 17% loss | 3.0 s, 0.6% |
| A slow downlink with a 10 ms queue was underused | The reduced window left in bursts at the uplink's rate | Pace the window, and grow it per RTT | 4.1 of 10 Mbit/s | Above 7.5 |
| A transfer resumed slowly after a partition | The outage's losses reduced the window | Ignore the losses of an unresponsive link | 2.6 MB took over 0.5 s at 50 Mbit/s | Under 0.5 s |
| A sender without CPU time lost its estimate | A stall between reading the clock and sending delays all links, as a queue does | Discard intervals with a late pacing timer; require a growing queue or loss when the pacer is not the limit | 5 to 17% of the true rate | Above 90% |
| Its probe sometimes failed too | The lower bounds of delayed trains entered the median | Use them only if there is nothing else | 2 of 20 seeds off by over 85% | None off by 15% |

One attempt made matters worse: counting any loss behind a long queue, together with the moving average, changed the halving
case from 9 s to no convergence, because the loss counts themselves were incomplete. It was kept once they were correct.

## Process runs

All ran on two cores with a load average of 20 to 75, so their times mean nothing. They precede the last two fixes.

| Run | Estimated / true rate at the end: p5, p50, p95 |
| --- | --- |
| 24 nodes, scale 16, emulator lateness p99 78 ms | 0.996, 1.000, 1.003 |
| 6 nodes, scale 1, 5 ms jitter | 0.195, 0.951, 1.025 |

The second run led to the stalled-sender tests. The wrong guess was that stalls in the network, which the tests covered, are
equivalent to stalls in the sender. The run has not been repeated with the fix.

On unshaped loopback the estimate is about 6.3 Gbit/s, the most that a 128-packet train can show. Two descheduled receivers
each dropped about 2,000 of 115,000 packets at their sockets.

## CPU

Sending, receiving and acknowledging one packet, both ends together, took 0.18 to 0.35 µs of CPU time with 10 links in three
runs on the shared host. With 100 links, where the benchmark's zero RTT causes more acknowledgements, it took 0.49 to 0.91 µs.
The history of sent packets is a `std::deque`, which allocates once per 16 packets but shrinks after a burst.

## Open in version 0.2.0

- A queue of one packet cannot be probed: at 3 Mbit/s the node loses 77% of its packets.
- A burst to four peers with 1 to 2 Mbit/s downlinks and six fast ones, spread evenly from 50 Mbit/s, loses 22% of its packets,
  because a reduced window is forgotten between bursts. Remembering it would also remember transient congestion.
