# Storage format 5

**Status: built,** with the [limits](#what-remains) below. `docs/storage.md` describes the result. There are no migrations between unreleased forms of this format.

## Problem

- A 320 MB block needs 2.6 s on a 125 MB/s disk, although the node has had 95% of its bytes for a minute. A pool log cut the save from about 2,000 ms to 190 to 420.
- In format 4, decisions live in `index.sqlite`, the undo files and `producer-limits`, and start-up guesses which is newer. Five known issues and 44 fixed bugs come from that.
- Pruning deletes headers, so ancestry cannot always be decided.

## Frames

Integers are little-endian. Both logs consist of **frames**, and share one reader and writer:

```text
u64 XXH3 of the rest, seeded with the file's random ID plus the frame's offset
u32 payload bytes, payload, zeros up to a multiple of 4,096
```

The first frame has a magic string and the file's ID, and a seed of 0. The padding keeps a torn write away from earlier frames, and the seed invalidates stale data in
preallocated space. After a failed sync the commit log overwrites the same offset, and the pool log starts anew. The two logs never share a sync.

## The pool log

[pool-log.md](pool-log.md) has the measurements.

A frame of `blockrelay/pool/v1` has the u64 sequence number of its first transaction, the u64 size of the pool, which bounds a restore, and a transaction list. The files form a ring without compaction. A file is
deleted only when no reference file needs it. The log has no removals or handles, so restored transactions have no handle, and expire.

A reference file, `blockrelay/references/v1`, has frames that are appended as segments are verified:

| Kind | Contents |
| --- | --- |
| 1 range | u32 `first_index`, u32 count, u64 base; a u32 per transaction, which is its sequence number minus base, or 0; a list |
| 2 end | The signed header; a list |

Each range starts where the previous one ends. The lists supply the transactions with 0 in order, so the references can precede the decoding.

It may refer only to synced frames. The block stays in memory until its block file is written. A start resolves each reference file into memory, and checks the root, so no reader,
prune or export ever resolves a reference. A full log or disk falls back to the block file.

The log doubles the daily writes, to 0.95 TB at 320 MB per minute. A node therefore uses it only while its own measured write rate would delay the recent blocks.

**Saving the symbols instead of the decoded bytes** cut the save's tail from 190 to 13 ms for a whole block, but ties the format to the erasure code. With segments, only the
last one's misses follow the verification: 1.4 MB, or 11 ms at 125 MB/s. Kind 3 is reserved for symbols in case that tail is measured above 30 ms.

**Rejected:** permanent references. A cold chunk read took 25 ms instead of 0.14, and one damaged log file would damage many blocks.

## The commit log

A frame of `blockrelay/commits/v1` is a u64 commit ID and rows of the index:

```text
u8 table, varint rowid, u8 is_present, then for each column: u8 SQLite type, varint integer or size, bytes
```

SQLite's update hook names the rows that a transaction has changed. They are written and synced, and only then does the index commit, with the commit's ID and no sync.
The log begins with a snapshot in the same format, of which only the last frame has an ID. A start replays the commits after the index's, or rebuilds the index if that commit is not in the log.

| Question | Chosen | Rejected, and why |
| --- | --- | --- |
| What a record is | A row | Twelve logical records, the first design: each needs a writer and a parser, the snapshot needs rows anyway, and a later change of a decision rule would change what an old log means. SQLite's session extension: optional in its builds, and four tables have no primary key. |
| Compaction | In steps of 512 KiB, with each commit written to both files. Rows are idempotent, so that needs no consistent read. | At once: the snapshot of a million blocks has about 450 MB, for which saves would wait. A thread: the simulator runs the store without one. |
| The index after a crash | A write-ahead log without syncs, the integrity check, and a replay | A rebuild after every unclean stop deletes most of `IndexFiles`, but needs the index's size in free space on a full btrfs, and over twice the start's time. |
| The order of two histories | Commit IDs start from the clock, plus a random gap | Offsets or counters repeat after a restore, so an index of the abandoned history would look current. |
| A damaged log, or one older than the index | The start fails, and `recover` continues from the later one | Doing that unasked is the guess that this format removes: the operator may have meant to restore, and the index may lack the last commits. |
| A block file without a record | It stays until a new prune covers it | Deleting it, the first design, loses the only copy after a backup is copied over newer blocks. |
| The file's name | Random | With a fixed one, `cp other/blocks/* blocks/` overwrites the node's decisions. |
| Cursors and addresses | In the log too | In the index only: no sync, but a second kind of transaction and of table. |
| Revocations after a wipe | The whole set stays | Limits on the configured keys need a record of every former key. |
| A change of the producers | Appended to the set's record, which is replaced at twice the set's size | A row per key needs an index, and a `PUT` would log each row. |

A row of the log names the data directory, which replaces `owner`. An index without a log replaces `blocks-mount`.

## Migration

One transaction upgrades the index and writes the snapshot, so a lack of space leaves format 4. Its commit makes the directory format 5, and the snapshot's rename follows; a start
between the two writes the snapshot again. A record in it asks for the adoption of unindexed files, as `recover` does, and is cleared after the old files are deleted.

Format 4's undo of a restored index's decisions was not kept for the migration: it is the cause of the reversed rejections. Such an index keeps its decisions, and the files that contradict
them stay unheld. If the undo file names the index's latest generation, a crash has left those files, and they are removed. `producer-limits` narrows the set only if the index has the digest of another version of that file, which 0.4.0 never wrote.

Blocks that an earlier release pruned keep their ID, parent and height without a header, and count as connected. Blocks that it held without a connection stay held.

## Results

"Before" is the format without the commit log. Both ran on four cores and an ext4 disk that other work shared. `storage_bench` has all but the producers' rows.

| Measurement | Before | After |
| --- | --- | --- |
| Syncs of a save | 2 | 2 |
| A save of one transaction, mean of 1,000, 5 alternating runs | 2.1 to 8.7 ms, median 5.8 | 2.8 to 8.5 ms, median 4.9 |
| The same in 3 earlier runs | 6.5 to 10.8 ms | **7.8 to 10.1 ms** |
| `PATCH /v1/producers` of one key in a million, 5 calls | 3.3 to 4.6 s | 0.20 to 0.30 s |
| A start with those keys, 1 run | 12.7 s | 5.7 s |
| A start with 100,000 held blocks, 1 run | 1.4 s | **1.7 s** |
| The same without an index | Reads every block, and loses event IDs and decisions | 4.0 s |
| Rejecting 10,000 blocks | 208 ms | **234 ms** |
| 200 commits during a compaction of 100,000 blocks: mean; slowest | | 9 ms; 222 ms |
| Syncs of a prune of up to 32 blocks, by reading | 2 | **4** |

The code did not shrink. The log, its recovery, the two commands and the migration are as long as the undo files, the binding and the guesses were, because the index still needs its
preallocation, and `recover` needs the adoption of files.

`sync`, `engine`, `index` and `storage` were meant to end smaller than in 0.5.0, apart from the pool log. They had 14,548 lines, and have about 18,000, of which 1,658 are the pool log's. `sync` lost 530 lines; `engine` gained
900, `index` 1,400 and `storage` 1,700. None of that is dead code: a build with `-O0 -ffunction-sections` and `--print-gc-sections` showed one unused function in the four directories. Reading found
one unused field.

## Wrong guesses

- **A start that deletes no block file at all.** A power loss then brought back the files of a confirmed prune, and nothing removed them. Each batch now records its IDs, and the next one
  clears them after a sync of the directory. An older log lists only the removals that were in progress when it was copied.
- **Zeroing the log's preallocated space,** so that a sync needs no commit of ext4's journal. Five runs gave 2.1 to 6.9 ms per save against 2.8 to 8.5, which is within the noise, for
  2 MiB of writes on each new node.
- **Renaming a block's file after its commit,** so that a start can remove a temporary file without a record. With the rename first, 3 of 8 real power losses had left a block file without a record.
  But a power loss that reverts the rename, and then a restore of the log, give the same bytes on disk as a crash before the commit, so that start deleted a held block. Only a third sync before `held` could
  separate the two. The rename is first again, and a start keeps every complete file. The cost is one file per interrupted save, until the block is saved again or pruned.
- **One spare space for all decisions.** On a full disk, 600 changes of the head used it up, and the prune that would have freed space then failed. Its last MiB is now for prunes and rejections.

## What remains

- The log only grows on a full disk, so after 500 to 1,000 decisions all but prunes and rejections get 503. Format 4 reused its write-ahead log without a limit.
- Damage to the log's last frame looks like a torn write if the index is lost too. That commit is then lost.
- A compaction reads the index, so it would copy a changed bit that SQLite's check cannot see. Only headers are verified when they are read.
- A restore of the whole directory has the backup's decisions. No file could know the later ones.

## Checks of the release

| Check | Result |
| --- | --- |
| A forced shutdown of a loop ext4 during `check_power_loss.py migrate`, 6 rounds on directories of 0.5.0 | 46 of 169 started nodes were interrupted between the snapshot and the last step. Each step was hit, and every block, event ID and decision survived |
| The same during `load`, 10 rounds, 4 of them with the pool log | Nothing confirmed was lost. At least 8 rounds left a file without a record |
| 24 nodes with round trips up to 240 ms restart at once, on one core, until all are ready | 10.1, 11.3 and 10.5 s; 0.5.0 took 81 s |

A loop device's shutdown discards the page cache, but reorders and tears no write; `MigrationFaults` covers that on the simulated disk.
