# Which rules the planner needs

## Problem

The stream's policy had 97 constants. Each rule had been measured when it was added, and none since. One simulated block varies
by about 3% under any change, so testing 50 rules one at a time to within 1% on a dozen scenarios was too slow.

## Method

One build had a [switch for each rule](../experiments/planner_rules/README.md). Each of 1,420 runs on 100 nodes set a random third of
them, and a regression of log t95 and log bytes on the switches and the seed gave each effect, with a standard error of 0.4 to 0.8% for
t95. It was fitted separately for trees, offers, faults, liars, 1 MB blocks and bad links. Two smaller designs chose among the
replacements. [surplus-symbols.md](surplus-symbols.md) has the changes to the limits.

## Deleted or merged

None of these alone raised the t95 of a group by more than 2%. 54 constants remain.

| Area | Change |
| --- | --- |
| Timers | Statuses leave at ticks instead of on a second timer. One margin replaces five, and one timeout four. No timeout for the match. |
| Offers | No overcommitted budget, no separate weight or extra offer for a rare stripe, one push latency, one threshold for flooding |
| Send order | One path weight, one offset for idle uplink, one factor for the manifest's extension |
| Switching | No positions left to the previous parent, no cost for a peer's subscriptions, no bonus for an unrouted stripe |
| Roots | One cost function for trees and offers, which also prices debt. No special case for a peer without a status. |
| Trees | No damping, price cap, burst limit, start delay of their own or overload detector of their own |
| Regeneration | Removing it changed half withholding by -2.1%, a producer's crash in mid-block by +1.1%, and four other cases by 0.0%. The fetch covers them. |

Regeneration had hidden one fault: a relay that completed with a gap never requested it again, so a subscriber whose whole range
lay in the gap stalled. The relay now passes that subscriber's retry on.

## Kept

| Removal | Effect |
| --- | --- |
| Urgent statuses for a rising limit | Trees 5% slower |
| The manifest's redundancy | 1 to 4% slower. In trees, 1.2 instead of 1.05 gains 2.5% against liars and costs 1% otherwise, so it is 1.1. |
| The queue in the switch cost | Up to 1.8% slower; a weight of 1 instead of 2 costs 0.7% |
| Postponing tree rounds for a stream, and at the start | 11% and 24% more tree messages |
| The generator's lead | 128 MB 0.5% slower |

## Wrong guesses

- **That roots for an idle uplink were useless.** The regression showed a gain of 2% without them, which hid a large gain at 100% misses
  and losses for the other 1 MB blocks. Giving those roots from the start, out of a budget, was 3% slower, and twice as many were 11%
  slower, presumably because peers subscribe to copies that the producer sends last. The rule is back.
- **That a sample is free for bodies of 64 to 200 rows.** No group had a delta, and the `draft` row was 18% slower. That rule and the
  minimum request are back.
- **That effects below 1% would not add up.** The first combination was 3% slower without faults, and up to 6% with withholding.
  Only a direct comparison of every row showed that.

## A test that depended on 0.5 ms

`TwoNodesThatAttractAllStripesLoseThemWithinTwoBlocks` began to fail when the event loop's timing changed. In that seed the producer
moves roots after the second block, and then used offers for 8 s, which covered the third. It now does so for 650 ms per moved stripe.
Without any such pause, blocks 2.5 s apart were 1.5% slower.

## Result on fresh seeds

Mean paired change of t95 from f24ae9d to c7a76b4, which also has the new packet path and rate control. Seeds from 910001, one to six
per row, on 60 to 1,000 nodes:

| Change | Rows |
| --- | --- |
| Faster by more than 2% | `crash`, `combined`, `false-claims-peers`, `ordered-jitter`, `tcp`, `draft`, `draft-private`, `draft-440-mb` |
| Slower by 1 to 2% | `withhold-third`, `withhold-half`, `false-claims`, `repeated-false-claims` |
| Slower by 10% | `flood`. In the slowest block that we traced, the producer estimated its uplink of 73 Mbit/s as 34. The old planner on the new transport is as slow. |
| -2 to +1% | All others |
