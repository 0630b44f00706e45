# Decisions on a full disk

## Problem

A prune must commit before it deletes. Version 0.2.0 freed a reserve file for that commit, and had
tested this only on a simulated disk. As an unprivileged user on real file systems it failed:

- On ext4, the freed blocks refill root's reserve, and any other writer can take them too.
- SQLite deletes its `-wal` and `-shm` files when it closes, so a restart must allocate them again.
- On btrfs, a store to the mapped `-shm` file needs space, and raises SIGBUS without it.

## Decision

The index never gives up the space that a decision needs. The write-ahead log keeps 2 MiB, of which
saves use half before a checkpoint, and the database keeps 512 KiB beyond its last page. That
suffices for rejecting 10,100 blocks on a simulated disk that allows no growth; the limit should be
about 25,000, above which the ledger can reject the upper part first. No block is saved unless both
allocations exist.

| Part | Rejected | Chosen |
| --- | --- | --- |
| The log's hash table | Exclusive locking mode also keeps it on the heap, but allows one connection, so reads would wait for syncs | The `unix-excl` VFS. The `sqlite3` program can no longer open a running node's index |
| Spare database pages | Free pages inside the database: creating them succeeds in the log, the checkpoint fails, and the log fills. `SQLITE_FCNTL_CHUNK_SIZE`: nothing is spare at the end of a chunk | `fallocate` before each commit that grows the database, and no truncation |
| The log after a stop | Leaving it valid: it would be applied to a restored database | A checkpoint, then zeros in its first sector |

btrfs needs free space even to overwrite, so the reserve file remains, at 2 MiB. A writer that takes
that space at once still defeats it. The no-copy-on-write attribute would avoid that, but it also
disables the checksums of the index.

An idle data directory now takes 4.7 instead of 0.6 MiB.

## Sectors of 16 KiB

`O_DIRECT` fails with `EINVAL` on such a device. Padding every file and buffer to the largest sector
would change the file format, so the write continues through the page cache instead.

## `addresses.json` on a full btrfs

A restarted node could not overwrite its spare file there, in 0.5.0 too, so commands did not find the node to prune it. The no-copy-on-write attribute and `fallocate` were not enough: btrfs moves a
file of under 2 KiB into its metadata, at the next write after a truncation, and overwriting that needs free space. The file is therefore padded with spaces to one page on btrfs, and never truncated.
