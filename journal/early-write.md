# Writing a block before its last symbol

## Problem

The save follows the last symbol: 22 ms for 32 MB and 150 ms for 256 MB in the simulator's cost
model. Yet a receiver knows 95% of those bytes as soon as it has matched its pool.
[block-cpu](block-cpu.md) had shown that appending the recovered bytes beats rewriting their pages.

## Layout

| Option | Decision |
| --- | --- |
| Write the list's buffer directly, with its holes, and append the holes' contents | No copy, but the decoder fills the holes during the write, which breaks the checksums of btrfs and the parity of RAID. The holes also contain recycled memory |
| **Pack the known bytes, append the rest, and end with a table of extents** | Chosen. The same file serves a draft, whose order differs from the block's |

The first page stays empty until the save. Otherwise a producer could put the image of a block file
into a transaction, and recovery would rename it over a held block.

A scattered order would make every later read of a chunk touch hundreds of checksum segments. Such a
block, or one that leaves much of a draft unused, is written whole instead.

## One node

`storage_bench` (`-O1`), ext4, on a 32-core virtual machine with a load average of 21 to 25 from
other work. Medians of five interleaved runs of 16 saves, in ms, including the commit:

| Block, misses | Whole write | After an early write | The early write | CPU, whole / both steps |
| --- | --- | --- | --- | --- |
| 2 MB, 5% | 5.6 | 2.7 | 3.1 | 2.3 / 3.3 |
| 5 MB, 47% | 7.6 | 7.1 | 5.7 | 3.4 / 5.9 |
| 32 MB, 5% | 23.2 | 6.0 | 34.4 | 7.8 / 18.8 |

The simulator charges 0.45 ms of CPU per MB plus its usual disk time, which reproduces the last row.
Median t95 in ms, modelled, at scale 1, with only this change and before the standing trees:

| Case | Without | With |
| --- | --- | --- |
| 32 MB, 500 nodes, 5 blocks each of seeds 9101 to 9103 | 630, 597, 607 | 622, 586, 605 |
| 256 MB, 100 nodes, 3 blocks of seed 9104 | 2,451 | 2,310 |

The guess was 17 ms for 32 MB. The median node does gain 16 to 18 ms, but t95 only 2 to 11. The
likely reason is that the slowest nodes get the manifest last, and then wait for the early write.

What got worse: 11 ms of CPU per 32 MB, mostly the copy; 0.4% more disk space; and reads. From the
page cache, a whole list takes 18 instead of 5 ms of CPU, and a chunk 32 instead of 12 µs. A block
that never completes now also costs a write.

Three attempts to shorten the early write failed:

| Change | Result |
| --- | --- |
| Copies of at most 1 KiB, to avoid `rep movsb` | 8 to 14 ms of CPU, against 8 to 10 |
| The same with a 512 KiB buffer instead of 2 MiB, to stay in the L2 cache | 11 to 15 ms |
| A second thread that copies while the first writes (`experiments/early_write/two_threads.patch`) | 46 instead of 53 ms at a load average of 100, for 2 ms of CPU and a second buffer. Not measured on an idle machine |

The remaining step is the first layout, with the holes zeroed and the decoder waiting for the write.

## Many nodes on one disk

`experiments/early_write/measure_concurrent_saves.py` times 60 plain writers that each finish a 5 MB
block with 47% misses and commit, on a loaded 2-core machine whose ext4 has no journal:

| Design | t95 of three runs, ms |
| --- | --- |
| Whole write | 144, 190, 161 |
| Early write without a sync | 108, 85, 91 |
| **Early write with a sync** | 95, 66, 151 |
| The same, with a write-ahead log that is filled with zeros in advance | 96, 120, 129 |

The time follows the bytes, so the early write is the only gain. Its sync stays, because a disk with
a large volatile cache would otherwise flush everything during the save.

## Power loss

`tools/check_power_loss.py` passed five consecutive rounds on each of ext4, XFS and btrfs, with the
programs of 52aa709. Version 0.2.0 ran each first load, so the upgrade is included. The power loss
was `xfs_io -x -c shutdown` on a loop image; a control run confirmed that it discards unsynced
writes on all three. It does not model a device's volatile cache, which only the simulated disk does.
The runs ended with 2,926 blocks, 49 files from early writes and 4,224 rejected blocks in total.
