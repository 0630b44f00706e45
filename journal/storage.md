# Storage

## Problem

The save lies between the last symbol and `held`, so each millisecond adds one to t95. It must also
survive a crash or power loss at any instruction. All figures are from `storage_bench` on a shared
2-core virtual machine (load average 5 to 6, ext4), so wall times include waiting for a core.

## Sequential syncs

| Option | Syncs | Decision |
| --- | --- | --- |
| Sync the file, rename, sync the directory, commit | 3 | The starting design |
| Create 16 temporary files with one directory sync; leave the rename unsynced | 2, and 3 for one save in 16 | Chosen |
| Commit concurrently with the file sync | 1 | Not built: the log could contain `held` for a block that was never saved, and start-up would have to revoke events |
| Block bodies inside SQLite | 1 | Not built: each byte is written twice, and a save blocks every other commit |

With the chosen option a power loss leaves the complete file under either name. The file contains
its header, so start-up identifies it and repeats the rename. The benchmark's second argument adds
the directory sync back. Wall time in ms, median (standard deviation) of 5 interleaved runs of 16
saves:

| Block | 3 syncs | 2 syncs |
| --- | --- | --- |
| 0.1 MB | 11.9 (3.2) | 7.9 (0.8) |
| 2 MB | 14.1 (4.3) | 13.5 (3.2) |
| 32 MB | 33.4 (4.8) | 26.1 (6.5) |

An earlier single run gave 8.9 / 8.0, 12.0 / 10.3 and 21.0 / 17.0. The direction is consistent, but
the noise is as large as the gain. Writing pool-matched bytes before the last symbol was not built:
at 5% misses, 62% of 4 KiB pages (19 transactions each) would have to be written again.
[early-write](early-write.md) later appended the missing bytes instead.

## Checksums

Hashing a block again on each read takes 55 ms of CPU (0.6 GB/s). Reading it with XXH3 checksums
takes 10 ms (3.2 GB/s). The first plan was one checksum per chunk, but a chunk can be 512 MiB, which
would make a range read unbounded, so checksums cover fixed 16 KiB segments. Another thread computes
them during the write of a large block; that overlap was not measured alone.

## Files that the index lacks

Deleting them is correct after an interrupted save, but loses held blocks after the index is
restored from a backup. Start-up cannot distinguish the two, so it verifies and adopts them. The
same path rebuilds a lost index.

## Full disk

A prune must commit before it deletes, and the commit needs space. A 512 KiB reserve file is freed
when a prune or start-up fails. No block is saved until the reserve exists again. That was not
enough on real file systems; see [full-disk](full-disk.md).

## Faults found

The tests run the store and SQLite on a simulated disk, and crash or fail each operation in turn.

- **A reported event was revoked by a power loss.** The sync of a commit failed and the process
  restarted. SQLite recovered that commit from the page cache, where Linux had marked its pages
  clean. The wrong guess was that a checkpoint at start-up makes it durable: the checkpoint updates
  the main file, but after a power loss the shorter log on disk overrides those pages. Start-up now
  rewrites and syncs the log before SQLite opens it. Tests:
  `StateReportedAfterAnIoErrorAndARestartSurvivesPowerLoss` and
  `SurvivesCrashesDuringRecoveryFromAnIoError`.
- **A restored `index.sqlite` beside a newer `-wal` file was accepted**, because `quick_check` does
  not compare tables with their indexes. `integrity_check` does, and changes start-up with 100,000
  blocks from 387 to 545 ms of CPU to 543 to 559 ms. It missed some mixtures; see [assumptions](assumptions.md).
  Test: `RefusesARestoredIndexBesideANewerWriteAheadLog`.

To check the tests themselves, three changes were applied one at a time: no file sync, no directory
sync for the temporary files, and `synchronous = NORMAL`. `SurvivesPowerLossAtEachOperation` failed
for each.
