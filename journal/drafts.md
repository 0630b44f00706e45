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
