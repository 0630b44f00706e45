# Drafts

## Problem

All of a block's bytes waited for the publish call, while the links were idle for the rest of the
minute. Version 0.2.0 needed 0.73 s for 32 MB and 4.8 s for 440 MB.

## Design

Only the last option was built.

| Option | Judgement |
| --- | --- |
| Parts fill a second pool, and the block is streamed as usual | The manifest still grows with the block, to about 11 MB for 440 MB. |
| The block's manifest refers to ranges of the draft | A node that missed a part repairs it from the same symbols. But the producer must then encode the whole block after the publish call, and the manifest, the decoder and the stream all change. |
| Parts and a delta, each in the form of a block | The stream and the assembly stay as they are, and the work depends on the remainder. A node that missed a part must fetch: a few round trips and the short IDs. |

## Measurements

These are simulations with modelled nodes at scale 1, of the scenarios in `scenarios/targets` with
`draft_lead_s = 0.5`. Each is **one block of seed 7101**, on 200 nodes unless stated. A cell has t95 in
ms, and the MB that a node had sent before the publish call. An ordinary block costs about 4 MB.

| Version | No draft | 32 MB | 440 MB | Reordered | Private | Unused |
| --- | --- | --- | --- | --- | --- | --- |
| A. Compose and save the whole block after the delta | | 337, 68 | 1,465, 143 | | | |
| B. Copy, hash and write each part on arrival | 630 | 311, 67 | 1,101, 159 | 548, 67 | 367, 160 | 753, 67 |
| C. B with small parts every 2 s instead of 0.4 s | | 366, 24 | | 644, 25 | 461, 65 | 751, 24 |
| D. B with the changes below | 566 | 268, 32 | 615, 52 | 458, 31 | 359, 63 | 563, 31 |

From A to B at 440 MB, the producer's header fell from 129 to 9 ms, the receivers' composition from 58
to 5 ms, and their save from 267 to 6 ms. B also has a recalibrated cost of composition. C saves bytes
but costs 55 to 96 ms, so it is in `experiments/draft_part_interval`.

D has five changes, which were not measured separately: standing trees and the ID sample in the stream,
no speculative symbols for parts, a sample before the search for a block's IDs, and 750 ms for a slow
delta before the fetch. The stage times show what they addressed. In B, a node received 320 duplicates
for the 72 symbols of a part, because the stream floods small objects. The search delayed the header of
a block that used no draft by 17 ms, and some nodes fetched a block whose delta was still arriving.

With D on 100 nodes, eight drafting producers gave 217 ms and 234 MB, against 214 ms and 32 MB for one
and 439 ms for none. Seed 7102 gave 228 ms with a draft, 398 reordered, 486 unused and 485 without. A
run of D on 1,000 nodes did not finish in 445 s; C gave 408 ms there, against 638 without a draft.

On 16 processes at scale 1 (45dcec8), single blocks with a draft took 241, 394 and 213 ms. One run of two
blocks (seed 911, 19 MB before the call) took 587 and 920 ms, against 540 and 450 without a draft. The
cause is unknown: that seed gives 235 and 163 ms in the simulator with real decoding.

`draft_bench`, in ms, on a shared 32-core machine with clang at `-O1` and debug checks:

| Step | 32 MB | 440 MB |
| --- | --- | --- |
| Build the delta of an extension | 1.9 | 26 |
| Build the delta of a shuffled block | 12 | 228 |
| Compose an extension without a prepared copy | 5.9 (23 of CPU) | 103 (533) |
| Compose an extension with one | 0.4 | 5.1 |
| Compose a shuffled block | 27 (72) | 587 (1,575) |

On the two-core machine, 32 MB took 16 ms of CPU to compose in order and 29 ms shuffled, from which the
simulator's cost derives. The first search compared whole IDs and took 83 ms there; prefetched tags take
17 ms.

## What remains

- A draft costs eight times the bytes of its block. The fixed cost of 120 small streams is the likely
  cause; it was not broken down. Each part also costs every node one match with its pool.
- A delta refers to every part that was sent, however recently. With three drafts at a 6 s interval
  (`promise-check/draft-faults.toml`), one block took 1.9 s against a floor of 1.0 s without drafts.
  Leaving the newest parts to the delta, or raising the priority of an awaited part, is untried.
- Random seed 1355 broke promise 4's deadline: wiped nodes downloaded their peers' retained parts ahead
  of their blocks. A node now ignores drafts while it is catching up.

## Drafts and segments as one mechanism

**Problem.** Any draft switched the segments off, even the empty one that only gives notice, and the remainder was one delta. A reordered block was composed and
written only after its delta. Parts and segments had separate rules for their height and rate, so drafts of 256 MB every 20 s exceeded a rate that segments did not.

| Option | Judgement |
| --- | --- |
| Cut the delta's remainder into a list of its own | The delta's format stays, but the first symbol waits for the whole request, and the remainder's copy and write for the last segment. Not built. |
| **Segments continue the draft** | They are its last parts, so the hashed copy and the early write just grow. It needs a request that says that the block extends the draft. Chosen for `draft=ID`. |
| **Segments of the whole list, matched with the parts** | Any order, and no wait for the request. It costs the whole manifest: 28 bits per transaction, against 21 for a shuffled delta's runs. Chosen for whole lists. |

The table has t95 in ms for `scenarios/targets/draft-partial.toml` with modelled nodes: 256 MB, two busy cores and limited disks. Each cell is one block.

| Drafted | Before, 100 nodes | After |
| --- | --- | --- |
| 0%, with `draft=ID` | 2,645 | 2,318 |
| 10% | 2,583 | 2,227 |
| 50% | 2,169 | 1,452 |
| 80% | 1,019 | 1,034 |
| 95%, a delta in both | 612 | 635 |
| 10%, reordered | 2,658 | 2,223 |
| 50%, reordered | 2,974 | 1,996 |
| 80%, reordered | 2,562 | 1,691 |
| 95%, reordered | 2,373 | 1,724 |
| 95%, but unused | 2,666 | 2,309 |

These ran once on 1,000 nodes, with the fresh seed 77101:

| Drafted | 0% | 10% | 50% | 95% | 50%, reordered | 95%, reordered |
| --- | --- | --- | --- | --- | --- | --- |
| Before | 2,835 | 2,781 | 2,346 | 667 | 3,146 | 2,463 |
| After | 2,498 | 2,349 | 1,614 | 677 | 2,089 | 1,765 |

With a tenth of 60 nodes killed after 0.5 s, 0%, 50% and 50% reordered took 2,478, 1,605 and 2,076 ms.

The first rule chose the delta by the remainder's size alone, and so kept the 2,373 ms: the producer searched for 0.5 s, and each receiver then copied and saved the
block for 0.5 s. A large block now needs runs of 64 transactions. An ordered whole list keeps its delta up to a remainder of a third, because the delta's 2,169 and 1,019 ms
cross the segments' 1,996 and 1,691 at about 58% drafted.

One rule now admits the height of every part, and a block returns the rate of any draft that it uses. What still differs is priority: a draft with segments may exceed
`max_draft_bytes`, evicts others and is forwarded during a catch-up. Without that, `max_draft_bytes = 0` would make a node fetch every large block.

**What remains.** A draft that segments only match is not refunded, so such drafts have 640 MiB per minute. A large remainder with `prefix_count` starts its
segments only when the request is complete, which can be later than a small draft is worth.

**A late draft is still slower than none.** These single blocks have `block_interval_s = 0.6`, 60 nodes and disks of 500 MB/s, so the ledger appends everything in the last 0.6 s.

| Drafted | `draft=ID` | A whole, reordered list |
| --- | --- | --- |
| 0% | 2,378 | |
| 30% | 3,025 | 2,546 |
| 50% | 2,970 | 2,407 |
| 95% | 2,513 | |
| 50%, appended over 2.1 s | 2,051 | |

With 95% appended just before the call, five blocks on 12 nodes took 3,311 to 3,477 ms, against 2,571 and 2,625 undrafted, and the version before took 3,031 to 4,377. At 30%, the segments continue
the draft, but its large parts are not scheduled with them, and the copy and the write wait for the first. At 50%, the unsent appends prevent that, and the segments start 0.4 s late. Sending those appends
as one more part took 3,106. The whole list's times show what would help: feeding a late draft and the upload into one list of segments. That costs the producer another copy and hash, and is not built.

The refund of the rate has unit tests only. The scenarios rotate their producers, so none reached the limit.

## A late draft

We had blamed the start of the segments for the times above. A trace of `draft-partial.toml` with `block_interval_s = 0.6` showed another cause. A part stayed a background stream even once a
block needed it, so it got only the uplink that the segments left idle, and arrived last. The ordered copy and the write of the whole block then followed it. With 30% drafted, the receivers took the starved part for failed,
and all fetched the block.

A promoted part now joins the `StreamOrder`, before the segments and the delta of its height. Receivers promote it at the first segment instead of the seal. Each cell is one block. The ledger's
last 0.1 s are a sixth of that block, and pools lack half of them, so the limit is about 2,900 ms.

| Case | Before | After |
| --- | --- | --- |
| 24 nodes, nothing drafted | 3,557 | |
| 30%; 50%; 95% | 8,811; 3,916; 4,605 | 3,350; 3,234; 3,218 |
| 300 nodes, 50%, the fresh seed 4410 | 5,705 | 3,738 |
| 1,000 nodes, the fresh seed 4411: nothing drafted; 50% | | 4,348; 4,194 |
| 40 nodes, seed 4410, nothing drafted | | 3,687 |
| 50%, with a tenth killed; withholding | 5,142; 5,711 | 3,463; 3,878 |
| 50%, two competitors | 13,720, 12,971 | 7,237, 5,793 |
| 50%, reordered | 3,895 | 3,895 |
| 32 MB: `draft`, `draft-reordered`, `draft-private`, and a draft in the last 0.6 s | | Within 2% |

Three alternating runs on six processes with 50 Mbit/s confirmed it, with 128 MB of which half was drafted: 5,405, 3,532 and 5,109 ms before, 3,027, 3,237 and 3,228 after, and 3,423, 3,434 and 3,394 without a draft.

A reordered list is matched with the parts but does not wait for them, so the parts that are still in transit are wasted.
