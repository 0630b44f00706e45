# Storage format 5

**Status: the pool log and the header tree are built, the commit log is not.** `docs/storage.md` describes what is built.
There are no migrations between unreleased forms of this format.

## Problem

- A 320 MB block needs 2.6 s on a 125 MB/s disk, although the node has had 95% of its bytes for a minute. A pool log cut the save from about 2,000 ms to 190 to 420.
- Decisions live in `index.sqlite`, the undo files and `producer-limits`, and start-up guesses which is newer. Five known issues and 44 fixed bugs come from that.
- Pruning deletes headers, so ancestry cannot always be decided.

## Files

| Path | Contents | If it is lost |
| --- | --- | --- |
| `blocks/GENERATION.commits` | The commit log, the only record of what is held and decided | The start fails, and names the remedy |
| `blocks/BLOCK_ID.block`, `blocks/N.incoming` | Unchanged | The block is damaged, and is fetched again |
| `blocks/BLOCK_ID.references` | A held block whose block file is not written yet | The same |
| `pool/SEQUENCE.log` | The pool log | The same, for the blocks that refer to it |
| `index.sqlite` | A cache of the commit log, and what peers can supply again: pending headers, cursors, addresses | It is rebuilt, with the same event IDs |

Integers are little-endian. Both logs consist of **frames**, and share one reader and writer:

```text
u64 XXH3 of the rest, seeded with the file's random ID plus the frame's offset
u32 payload bytes, payload, zeros up to a multiple of 4,096
```

The first frame has a magic string and the file's ID, and a seed of 0. The padding keeps a torn write away from earlier frames, and the seed invalidates stale data in
preallocated space. After a failed sync the commit log overwrites the same offset, and the pool log starts anew. The two logs never share a sync.

## The pool log

This part is built; [pool-log.md](pool-log.md) has the measurements.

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

A frame of `blockrelay/commits/v1` is one atomic commit: the u64 sequence number of the latest event after it, then records of a type byte, a varint length and fields.

| Type | Record | Fields |
| --- | --- | --- |
| 1 | Chain | Chain ID |
| 2 | Epoch | The u64 that event IDs carry from here on |
| 3 | Header | A signed header. It precedes every record that names it or a descendant. |
| 4 | Event | Type and block ID. A `held` event also names the `.incoming` file, whose rename may be lost. |
| 5 | Head | Head ID, and optionally the finalized ID |
| 6, 7 | Rejection, its undo | Block ID |
| 8 | Prune | `below_height`; a lower one is an undo |
| 9 | Checkpoint | Height and ID |
| 10, 11 | Producers, a change of them | Entries with height ranges; added entries and removed keys. Revocations are kept. |
| 12 | Snapshot | A table's number and rows: blocks with their states and marks, events, epochs, the held log, decisions |

- A write is checked against the index, synced in the log, and then applied to the index, which stores the log's ID and offset in the same transaction and needs no sync.
- A start replays the frames after that offset, through the code that applied them, and checks each frame's sequence number. An index of another log, or none, is rebuilt.
  A restored index is therefore merely old, and cannot undo a decision.
- A block file without a `held` record is never held, and is deleted. Use `import` to add blocks.
- An invalid last frame is a torn write. An invalid frame before a valid one, or before the index's offset, is damage; the node then writes a new generation from an index
  that has passed it, and otherwise refuses to start.
- When the log exceeds twice its snapshot plus 16 MiB, the node writes a snapshot as the next generation, syncs and renames it, and deletes the old one.
- The log is preallocated, so that a decision succeeds on a full disk. `blockrelay wipe` starts a generation with only the producers, so revocations survive it.

## The index

The header tree is [built](header-tree.md), as the table `headers`. Every connected header has a row, held or not, with its position in the header log and whether it
is rejected. Pruning keeps the signed header, which costs about 330 B per block. `refused_blocks` has merged into it. The producer set still needs a table.

## Migration

Formats 1 to 3 are first upgraded to 4, and format 4's recovery runs once, in a module that nothing else uses. Its result is written as the snapshot of generation 1, whose rename
is the commit point; an earlier interruption leaves a valid format 4. The version in the index is raised before any later write. The undo files, `owner` and `producer-limits` are then deleted.

Blocks that an earlier release pruned keep their ID, parent and height without a header, and count as connected. Blocks that it held without a connection stay held.
