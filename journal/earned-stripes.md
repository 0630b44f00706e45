# Stripes, roots and parents that are earned

This continues [false-claims.md](false-claims.md). Times are simulated t95 in ms. The seeds below 40 were used for
tuning. The variants are in [experiments/false_claim_rules](../experiments/false_claim_rules/README.md).

[surplus-symbols.md](surplus-symbols.md) replaces the earned limits of the body.

## Problem

Two of 300 nodes that each claimed zero latency for eight stripes delayed blocks by up to a factor of two, and
later blocks were worse than the first. The testnet had not shown it: its liars subscribed to every stripe, which
excludes a peer as a standing parent, so their false latencies had no effect. With four strategies, traces showed:

1. **The memory blamed the wrong peers.** One delivered stripe cleared the liar, while the producer came to suspect
   ten of its twelve peers and gave all stripes to the other two.
2. **A timeout decided whether a stripe worked.** A trickle passed it, so the manifest stayed incomplete for 400 ms
   more. Under false trees nearly all stripes failed it, and nodes received 2.5 times the manifest instead of the body.
3. **A lying root got more of the producer's uplink than a correct one**, by overstating its uplink and by requesting
   four times the manifest.

Two ways to authenticate a latency were not built. Signed probes down every tree and hash chains both need a new wire
format, and a liar would claim to lack it. False trees have to be cheap instead.

## Changes, in the order in which they were added

Means of nine seeds on 200 nodes at scale 4. The faults start before the first block.

| Change | No fault | Two producer's peers: `everything` | `trickle` | 10%: `everything` | `attract` |
| --- | --- | --- | --- | --- | --- |
| 0.3.0 | 481 | 711 | 649 | 715 | 788 |
| Extra manifest symbols alternate with the body | 481 | 704 | 637 | 696 | 739 |
| A stripe's limit is twice its deliveries | 482 | 597 | 540 | 664 | 731 |
| An impossible path is overdue at once | 482 | 597 | 540 | 664 | 712 |
| A claimed uplink wins no root stripes | 481 | 569 | 546 | 621 | 704 |

| Further change | Case | Before | After |
| --- | --- | --- | --- |
| The producer ranks stripes by unconfirmed symbols | Slowest producer, two of its peers, `everything` | 838 | 795 |
| Debt instead of a suspect flag | Two nodes, `attract`, six blocks, 150 nodes: mean, worst | 654, 991 | 500, 638 |
| Failed stripes raise the limits' factor | 10% withhold, 400 nodes, scale 1 (0.3.0: 660) | 675 | 645 |
| The extra manifest starts at 0.3 of the body, not 0.6 | The same | 645 | 636 |
| A failed stripe gets the send order of offers | 10% `attract`, 300 nodes | 739 | 718 |
| A latency of 0 pays the load price | The same | 739 | 735 |

Earned limits alone were slower than the timeouts under plain withholding, which we had not expected: the manifest
completed last, so the match and the disk write followed the last symbol.

## What failed

| Variant | Result |
| --- | --- |
| A factor of 3 instead of 2 | 34 ms faster with lying peers of the producer, and 5 to 10 ms slower without faults |
| Weighting the body's deficit by deliveries | Within 1 ms |
| A fixed penalty for a stalled root | 814 against 795 for the ranking, because a stall is detected late |
| Capping confirmations at the median stripe's | Worst 1,418 against 1,130 when 10% lie and the producer is the slowest |
| Letting a subscriber raise the manifest limit during the transfer | Up to 8 ms slower |
| A debt cost of 40 or 200 ms instead of 100 | 40 was up to 42 ms slower; 200 was within 21 ms either way |
| Removing the check of a peer's median latency | 14 ms slower with `trickle`, so it stays |
| Leaving a parent that reports no route; a margin of 15 ms | 6 to 9 ms faster with `attract`; not worth a rule |
| Pushing stripes that three peers have | 24 ms faster with `attract`; rejected because it also changes every block without trees |

## Results on fresh seeds

Seeds 731001 to 731005, scale 1, worst over all strategies. No correct peer was banned. The 0.3.0 column is its stream
with the new faults.

| Scenario | Nodes | 0.3.0 | Now |
| --- | --- | --- | --- |
| `false-claims-peers` | 100 / 300 / 1,000 | 1,696 / 1,023 / not run | 829 / 724 / 810 |
| `false-claims` | 100 / 300 / 1,000 | 1,041 / 856 / not run | 757 / 749 / 830 |
| `repeated-false-claims` | 100 / 300 / 1,000 | 1,197 / 1,048 / not run | 753 / 736 / 846 |
| `attracted-stripes` (scale 4) | 300 | 1,019 | 714 |
| `headline`: median, worst, byte ratio | 1,000 | 552, 714, 1.11 | 557, 714, 1.12 |
| `crash`, `withhold`, `corrupt` | 1,000 | 705, 732, 729 | 706, 702, 702 |

## Costs and limits

- Earned limits are speculative. The eight nodes of `demo.toml` receive 1.54 times the required bytes instead of 1.30, and
  take 477 ms instead of 501. A factor of 1.5 gives 1.41. Drafts use a factor of 1, because 1.2 raised the bytes of a
  440 MB draft from 55 to 64 MB per node.
- Those bytes cost time where the CPU is the limit. In four alternating runs of the demo (8 processes, scale 1), the mean t95 was 424 to 444 ms
  instead of 445 to 484 on 32 cores, but 754 to 867 instead of 726 to 753 on two. Ending the body's extension once the expected
  total is held left the ratio at 1.57 to 1.68, and limits that add up to that total (`proportional_limits.patch`) at 1.51
  to 1.66. The factor of 1.5 raises the median by 31 ms when the producer's peers lie, so it was not taken.
- On 100 simulated nodes at scale 1 with loss, jitter and competing TCP, the ratio is 1.76 instead of 1.53, and the median 790 ms instead of 820.
  A factor of 1.25 without the term for failed stripes gives 1.56 and 812 ms.
- A root's share of the producer's uplink is lost until the first confirmations return. With a 50 Mbit/s producer, one
  tuning seed took 1,130 ms when 10% of 200 nodes used `everything`, and `attract` took 905 ms on 1,000 nodes. Both
  figures are from before the last changes.
- A debt ends with its link, so a liar that reconnects can delay one more block.
