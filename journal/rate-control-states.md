# Rate control with explicit states

## Problem

The design of rate-control.md had 91 constants in 2,057 lines, and rules that defeated each other. Bursts raised the capacity, so a
token bucket inflated it and caused probes. A probe discarded its refill rates at its train limit. A window cannot limit a link
whose RTT is 0.2 ms. Beside TCP, a block took three times as long. The new design has 43 constants in 1,890 lines.

Simulated figures are means of t95 on 100 modelled nodes, with seven seeds. Seeds from 100 were used for tuning.

## Three designs

All use the new probe. `transport_bench` at 50 Mbit/s; each design was measured when it was built, so later fixes are only in the last.

| | The rate may exceed the capacity | Two rates: all or 47% | Follow delivery below the capacity (chosen) |
| --- | --- | --- | --- |
| Time to follow a halving / a doubling | 0.3 / 1.2 s | 1.4 / 16 s | 0.3 / 1.7 s |
| Rate beside a constant flow of 30% | 69% | 48% | 69% |
| 3 Mbit/s with a queue of two packets | Overshoots to 4.6, delivers 76% | Passes the test of 90% | Delivers 93% |
| CUBIC's share | 6 to 53% | 44 to 53% | 40 to 54% |

The first needs a rule for each way in which an excess can vanish: a token bucket, a policer, a short queue. The second is
`experiments/rate_control_variants/two_rates.patch`. It saves only 15 lines, and fails three tests.

## What each change gained

| Change | Before | After |
| --- | --- | --- |
| A paced tail instead of refill trains: estimates within 25% after 4 s, with TCP and 40 ms of jitter, at 12 / 50 / 200 Mbit/s | 5 / 35 / 40% | 100 / 100 / 80% |
| A probe after a first second without congestion: 2 MB after a rise from 2 to 100 Mbit/s | 3.6 s | 1.6 s |
| The probe measures the token bucket: sent bytes / payload of five bursts | 1.21 | 1.00 |
| A link's rate limit instead of its window: bytes sent for 2 MB to a receiver policed to 2,000 packets/s, first / later blocks | 22 / 5.4 MB | 3.6 / 2.7 MB |
| Preempted trains cannot lower the estimate: p5 of 250 processes on 7 cores | 0.41 | 0.90 |
| They cannot end a probe either: the same on 4 cores | 0.42 | 1.00 |
| Testing and reclaiming instead of sharing at the first sign: rate with peers that wake 20 ms late | 52% | 100% |
| An uplink's overflow lifts the links' limits: worst t95 with TCP, 200 ms queues and 250 ms RTTs | 3,603 ms | 2,379 ms |
| All: `transfer_datagrams`, ten links | 470 to 510 ns per packet | 290 ns |

## Blocks beside TCP: a miss

The ratio to the t95 without TCP is 2.61 (worst 3.34; seeds from 9100), against a target of 2.2. Each attempt has its own control:

| Attempt | Mean t95, ms | Kept |
| --- | --- | --- |
| Single packets when idle delays move together | 1,376 to 1,298 | Yes |
| Timers that are not batched meanwhile | 1,349 to 1,241, with 16% more CPU | Yes |
| 60% of the rate; 75% (`slower_beside_tcp.patch`); 150% | 1,222 to 1,212; 1,228 to 1,240; 1,222 to 1,335 | No |
| Telling the planner 60% of the rate | 1,259 to 1,285 | No |
| Manifest redundancy of 1.5 | 1,259 to 1,278 | No |
| Loss declared at the first gap (`loss_at_first_gap.patch`) | 1,259 to 1,202, with 9% more bytes | No |
| For comparison: routers never drop the node's packets | 1,259 to 907, against 488 without TCP | |

So the queues alone cost a factor of 1.86, and drops cost another 350 ms, about one round trip through two full queues. TCP frees
no room until a round trip after its first loss, and the manifest is sent in just that time. Pacing cannot avoid those drops.

## CUBIC's share

In the model (20, 50 and 200 Mbit/s, TCP RTTs of 2 and 40 ms, eight phases each), the mean share is 40 to 55% for queues of 2 to
200 ms. From 20 ms on, every run leaves at least 39% and loses at most 1.2%. At 2 and 5 ms, two of twelve cases have a run with 15 to
18%. With a 2 ms queue and a 2 ms RTT, CUBIC's window is at most eight packets, and the node loses up to 11%.

Beside Linux CUBIC, transfers of 15 s leave it 48 to 53%, and lose 1.3 to 7.6%; docs/protocol-transport.md has those of 60 s. In a
trace with a 200 ms queue, nearly all loss was in the first second.

## Failures and wrong guesses

- **Leaving trains out of the pacer** saved a constant. Their queue then became part of the minimum delay, and hid real queues.
- **Any idle delay above a threshold** as the sign of TCP would include jitter. Sixteen changes in one direction do not.
- **A tail beside real CUBIC** with no RTT shows 55 to 70% of the capacity, whereas a fit of 0.6 ms was within 1%. The model had not
  shown that. A precise fit now overrides a tail that is at least half as fast.
- **A link's delay relative to the start of the burst** changed nothing beside TCP.
- **Deleted without a measurable effect:** the queue's growth in a link's delivery rate, a lower gain after any loss, a new interval
  for a burst's first packet, and the exclusion of silent links from a train's accepted count.
- **Not deletable:** omitting a fit's first quarter (95 to 80% of mixed estimates), and omitting the worst link from the uplink's
  loss (99 to 47% of the rate beside slow downlinks).

## What became worse

Of 19 simulated rows other than `tcp` (seeds from 9000), no mean rose by more than 1.7%. With 30% random loss, a long transfer gets 52 to 58% of
the rate instead of 56 to 69%. A clean probe at 200 Mbit/s costs 4.0 MB instead of 2.2.

## Faults that a review and fresh seeds found

| Fault | Effect | Fix |
| --- | --- | --- |
| A node takes its flooding peers' full downlinks for another flow. The flood also uses up the holding state, so the next block gets 47% of the rate, and probes in its middle. | `flood` was 19% slower than before the redesign (100 nodes, seeds 910001 to 910006), and 32% after the fixes below | The stream calls `start_block`: 0.1%. The guess from the number of loaded links remains for fetches. A first version that left a holding burst alone was 55% slower. |
| One peer's stretched timestamps, behind a policer, give a train's tail a very low rate. | All links stop for up to 4.2 s | A tail lasts at most 300 ms |
| A train of fewer than 16 packets uses one link. | That peer's false ranges gave 3 for 100 Mbit/s | At least three links |
| A run is extended by a second poll for its link. | Drafts overtake other links' block symbols | One poll. While a writable link has a rate limit, all runs have one packet. |

## The question for separate machines

The probe is new, and only a probe can now raise the capacity. Are its results right behind Linux token buckets on separate
2-core machines, with the delay and ordered jitter of a network that the project did not write? One host cannot answer this,
because its kernel has no netem.

They are. `tools/measure_shaped_links.py`, 20 machines whose tunnels share their two cores, one run of seven 32 MB blocks each,
seeds 8401 and 8402. The build also had the new packet path and planner, so the times do not isolate rate control.

| Condition | Estimate / rate | Median / worst t95, ms | Simulated median |
| --- | --- | --- | --- |
| 125 Mbit/s; one-way 40 ms plus 0 to 20 ms of ordered jitter | 0.99 to 1.16 | 517 / 530 | 379 |
| The same with version 0.3.0 | 0.96 to 1.07 | 604 / 687 | |
| 50 to 200 Mbit/s, symmetric; one-way 50 ms | 1.00 to 1.03 | 707 / 846 | 561 |

The simulator's medians are 27% and 21% too low.
