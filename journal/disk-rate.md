# A rate instead of a limit on side blocks

## Problem

Version 0.3.0 limited each producer's stored side blocks to 2 GiB, with three exemptions. After a partition
between branches of 68 and 70 blocks, a node stored 66 blocks of the longer branch and stayed on the shorter one.
A producer that had used up its doubled limit could stop another's chain by signing two children of the tip. The
tip's own branch had no limit. Every total has this defect: once it is reached, only an operator lowers it.

## Options

Headers have no time, so a node cannot tell a flood from a catch-up. These were rejected by reasoning, each on the
case beside it.

| Rule | Why it fails |
| --- | --- |
| A rate with a fixed burst | A new node's first catch-up exceeds any fixed burst. |
| A rate in proportion to the free space | A node with retention and 20 GB free falls behind an honest chain for ever. |
| A rate on written bytes | The same for a fast chain that is pruned. The limit must be on growth. |
| A burst of half the free space | One producer's 800 GB on a 1 TB disk would take 18 hours instead of 4.4, at 50 MB/s. |
| Only nine tenths of the free space | On 1 TB, a flood stores 900 GB before the first warning. |
| Charge only the bytes that came from the pool | That removes the amplification, but delays 256 MB blocks 5 s apart. |
| Count blocks in progress | A producer's abandoned announcements then delay its held blocks. The overshoot is bounded anyway. |
| Let a block with another producer's child go first | A second faulty producer puts all of the flood in that class. |

Chosen: a leaky bucket on the growth of each producer's stored bytes. Its size is the lower of 128 GiB, once the
node has caught up, and nine tenths of the free space. It is derived from the store's totals, so no failure path
needs a refund. At 10 MB/s, one producer needs 28 hours to fill 1 TB.

A rate alone still lets a producer hold back an honest chain, by keeping its own queue full. So a delayed block may
be charged to the producer of any descendant. No exemption remains: the total growth is the sum of the buckets.

## The same fault elsewhere

- The budget of concurrent downloads is per producer too. A producer could fill it with withheld blocks at low
  heights, ahead of its block on the honest chain. The sponsor now pays for that as well.
- A slow holder could fill the window, from which only a child of the tip was exempt. My first fix exempted the
  first block of every branch, one per producer. With 500 producers and their lost forks, that is 16 GB at once.
  The window now gives one download to each peer that holds none of the others, and a branch's first block only
  goes first.
- A continuous flood postponed the second reading of a peer's log for ever, because each skipped entry restarted
  the 30 s. The log can also be arbitrarily long, so the node now asks for a missing ancestor directly.
  Searching the children of a delayed block, as 0.3.0 did, can be defeated with eight false children. Following
  the parents of a held block cannot.

## What an independent check found in the first version

All of these were reproduced on processes, and each now has a test.

| Fault | Fix |
| --- | --- |
| A flood across a restart kept blocks missing, so the catch-up never ended: 366 MiB in 45 s against a burst of 10 MB. | The catch-up also ends at the peers' first reported height. |
| Sponsored bytes filled the sponsor's own bucket, and delayed its blocks on other branches by 31 s. | They have their own level. |
| A block that was held before a restart sponsored nothing. My replacement of the old test had dropped its restart. | A start loads each producer's latest waiting block. |
| 12,000 refused headers were stored at a rate of 1 B/s. | Each is charged as an empty block. |

It also found no slower catch-up: 6,001 tiny blocks took 5.07 to 5.22 s against 5.08 to 5.09, and 30 blocks of
32 MB took 6.24 to 7.08 s against 6.03 to 6.70 (two processes, three alternating runs, a busy host).

## Results

The partition of 68 and 70 blocks of 32 MB heals with default settings, on processes. In `engine_test`, a chain of
300 blocks stays within the burst plus two blocks per second and completes by itself, and a correct block on three
skipped blocks of a limited producer is delivered within 5 s, behind 660 other blocks.

## A backlog beyond the log credit

An independent check on two or three unshaped processes, with tiny blocks and a 1 MB burst, showed that the rate held only for the first 512 delayed blocks.
The log reader still had the rule of the side-block limit, under which a delayed block was expected to stay delayed:
keep 16 entries, and read the others again after 30 s. Our test had allowed enough time to hide that. The reader now
keeps 128 entries in equal shares per producer, and reads again when a producer has used its share up.

| Case | Before | After |
| --- | --- | --- |
| 45 blocks/s against a rate of 30: the tip's rise per second | 0.5 | 30 |
| 220 blocks/s against 150: the tip when 17,800 blocks are held | 1,537 | 10,553 |
| 3,000 blocks for which the rate needs 50 s | About 140 s | 50 to 60 s |
| A second limited producer's chain behind 3,000 blocks (alone: 3.1 s) | 21 s | 3.1 s |

Each pass still read the whole backlog, and its blocks took the rate when the lowest were used up.
[A later fix](bug-backlog-out-of-order.md) ended that.

The refusals of a limited producer wait in memory. After a restart, the peers' retained streams can overtake the headers
that connect them to the rejected block, so up to 32 descendants were held and then deleted. None was delivered.
A rejection likewise reaches skipped entries only when they are read again, so several hundred of a backlog were saved first.

A second check found that the first version of this fix never stopped reading again, which hid a later chain gap. It also
found an older fault: a wiped node whose blocks came from retained streams counted as stalled, and so as ready, after 10 s.
Counting verified blocks as progress did not help (3 of 8 runs of `mass-wipe`, seed 8840143), because the blocks that were
queued behind the streams stalled one by one. With slow streams counted like fetched data, 0 of 12 runs were ready early.
