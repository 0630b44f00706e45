# Ownership of drafts, and the parts for which a block waits

Options without a figure were rejected by reasoning and not built.

## One owner

**Problem.** In version 0.3.0 the `DraftTable` had the charges, the `DraftReceiver` the assemblies and the
stream the finished objects. A part in transit survived the abandonment of its draft, and joined a new draft of
the same ID without a charge: with two parts of 10 MB, a node had 25 MB and reported 17 kB. A stalled part kept
its charge, and a new peer still received 89 symbols of an abandoned draft.

| Option | Decision |
| --- | --- |
| Charge the part again when it completes | Rejected: it repairs one case, and leaves the assembly and the streams uncharged. |
| Remember abandoned IDs | Rejected: eviction and expiry have the same gap. |
| The draft's record owns a `DraftTransfer` per part and delta, with guards for its stream and its charge | Kept |

Two cases needed a rule. The empty part that abandons a draft must itself be forwarded, so it gets a new record
without a charge. A block may be higher than its draft, so its own delivery would end the draft and its delta's
stream while peers still need it; a delta therefore keeps its draft for 3 s.

One reference remains outside the record: the pool snapshot of an assembly that has matched another draft's
parts. Keeping that draft's charge until the assembly ends would make receivers refuse a part that a correct
producer has accepted, whenever it rebuilds a draft near its limit.

## False deltas

**Problem.** A delta of 1.3 kB can describe 512 MB, and is found false only after the copy. All 12 false deltas
of the test were received; now four are.

| Option | Decision |
| --- | --- |
| Ignore a producer's deltas for a minute after a false one | Rejected: true deltas of blocks that the node does not need waste as much. |
| Keep a used delta in its slot for 10 s | Rejected: abandoning its draft frees the slot. |
| Charge every delta to a bucket of its producer, and refund it when its block is saved | Kept |

## Waiting for parts

**Problem.** A delta named every open draft in full, so its block waited for unrelated parts.

| Option | Decision |
| --- | --- |
| Name each draft only up to its last used part | Kept. It does not cover an unused part before a used one, or a large part with one used transaction. |
| Name only the parts that have certainly arrived | Rejected: without feedback that means assuming empty pools, and a 440 MB draft is then always about 65 MB behind. |
| Compare the worst-case wait with the bytes that the drafts save | Kept |
| Send the block's own stream as well | Rejected: it takes half of the uplink from every delta. |
| Let the stream report which parts the peers have completed, or raise the priority of an awaited part | Untried. Either needs a change of the stream, and would replace the estimate by a measurement. |

| Estimate of the parts in transit | Result |
| --- | --- |
| One queue per draft, without latency | A part of 260 ms beside two unrelated drafts took 1,016 ms against 460 without drafts. The first tests hid this, because their baseline block was a competitor that supplied the transactions. |
| Also never name a part younger than 250 ms | Slower with a steady builder: with `draft_lead_s = 0.05`, 440 MB took 691 and 588 ms instead of 288 and 505; with 0.2, `draft-private` took 329 and 258 instead of 207 and 177. |
| All of the node's parts share its uplink, and 250 ms of latency count as bytes | Kept. Those four runs are as fast as with the first estimate. |

These are the `DraftDelay` tests, in ms of virtual time, on four nodes at 50 Mbit/s with a 2 MB block. The last
three rows are the worst of 20 publish times, from 0 to 1.9 s after the last part.

| Case | No draft | 0.3.0 | Only up to the last used part | Also the comparison |
| --- | --- | --- | --- | --- |
| An unrelated draft | 82 | 939 | 45 | 45 |
| One transaction of a large part | 93 | 939 | 939 | 46 |
| An unused part before the used one | 82 | 580 | 580 | 88 |
| Only the block's own part | 82 | 106 | 106 | 86 |
| That part beside two unrelated drafts, with empty pools | 460 | 2,209 | 1,270 | 475 |

The estimate is cautious. At some of those times a part had arrived but was not used, and the block took 61 ms
instead of 45.

On three processes in a line with 32 MB blocks, a block behind an unrelated draft took 0.19 to 0.20 s instead of
5.76 to 5.78 s, against 0.45 to 0.46 s without a draft of its own (three alternating runs).

The draft scenarios are unchanged. These are t95 in ms of 0.3.0 / this change, on 60 simulated nodes:

| Seed | `draft` | `reordered` | `private` | `unused` | `440-mb` | `eight-producers` |
| --- | --- | --- | --- | --- | --- | --- |
| 8801 | 242 / 242 | 432 / 432 | 259 / 258 | 449 / 449 | 550 / 549 | 248 / 245 |
| 8802 | 213 / 213 | 458 / 458 | 248 / 248 | 391 / 391 | 482 / 480 | 228 / 228 |
| 8803 | 288 / 288 | 493 / 493 | 352 / 352 | 486 / 486 | 552 / 554 | 294 / 295 |

In between, `440-mb` took 717 to 805 ms, and the new estimate was the wrong suspect. The stage times showed the
save: since a block's record owns its early write, a block that already had an assembly lost that of its draft.

A review on two processes found one more effect of ownership. A finished transfer expired after 20 s, and now took its
stream along while peers were still receiving. Behind a 23 MB part at 10 Mbit/s, a block took 20 s instead of 0.1 s.
A transfer now lasts as long as its stream.

A part's latency counted against it even when the block used all of it. After an earlier part had arrived, a small draft's
delta therefore repeated a part that was under 250 ms old: in 16 of 46 runs on two processes, against 0 of 46 with 0.3.0.
Ignoring the latency of all used bytes slowed a simulated block with one new part from 82 to 106 ms. It is now ignored only
once a used part has arrived, and 0 of 84 runs repeated the part.
