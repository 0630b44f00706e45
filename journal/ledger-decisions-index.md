# The ledger's decisions in the index

## Problem

Version 0.2.0 knew one fact about the chain: the first block delivered at the greatest height. A
producer's invalid block with 10,100 descendants therefore became the tip, and a prune that followed
the tip deleted the real chain. The index needed a head, finality, rejection, an undo for each
deletion, and each producer's share of the disk, at a cost that does not grow with years of blocks.

## One implementation

Three stores implement the interface: SQLite, the simulator's and the engine tests'.

| Option | Decision |
| --- | --- |
| The rules in SQL, and again over containers | The tests of the engine would check other code than the product's |
| An in-memory SQLite database for every simulated node | Not built: 8,000 connections and schemas per run, and a backup would no longer be a copy |
| **`IndexUpdater` over nine row operations** | Chosen. It costs several statements per row where one recursive statement would do |

## Ancestry

| Option | Decision |
| --- | --- |
| Follow parents to the finalized block | Unbounded for a ledger that never finalises |
| Skip pointers, as in Bitcoin Core | Rewrites every row in the upgrade, and does not identify side branches |
| Mark the head's ancestors | The first `set_head` marks years of blocks, and without a head nothing bounds the disk |
| **Mark the tip's ancestors** | Chosen. The tip descends from the head, so one mark answers both questions |

The marks are in a separate table, which has no row for an ordinary main block. A row of `blocks`
contains the header, so marking 10,100 of them there would write about 4 MB, more than a full disk
allows ([full-disk](full-disk.md)).

Rejecting 10,000 blocks at the top of 100,000 takes 169 ms of CPU, and rejecting one takes 6 ms
(`storage_bench`, `-O1`, a loaded 2-core machine). It is one transaction, so that no reader sees a
half-rejected branch; a save waits for it. Each producer's totals are recomputed at start-up instead
of being stored, which saves a page in every commit. That scan and the integrity check of the new
index by parent raised the start-up with 100,000 blocks from about 0.7 to 1.3 s of CPU.

Side branches that finality has excluded are not deleted automatically. Promise 2 keeps a saved
block until the ledger prunes or rejects it, and both requests reach every block.

## Deletion and its undo

Version 0.2.0 held the writer's lock for a whole prune. Now a decision only records a height or
marks, and a batch commits the deletion of 32 blocks and then removes their files without the lock.
The opposite order frees space sooner, but after a crash an undo would revive rows without files.

Setting a pruned row's header to NULL freed nothing, in version 0.2.0 too: the pages stayed 28% full,
and an ascending key never returns to them. With 100 of 3,100 blocks retained, the table takes 343
bytes per block after `UPDATE` or `REPLACE`, 114 after `DELETE` and `INSERT` (chosen), and 87 if the
headers are kept elsewhere, which would add a page to each commit.

A restored block cannot get new events: its `delivered` would follow those of its descendants. Its
row still has the sequence numbers of its events, so they are inserted again. Since sequence numbers
are consecutive, a gap in them is also all that the `pruned` event needs.

## Testing

A model that recomputes the tip, each block's availability and each producer's totals from the whole
tree is compared with both stores over random operations and power losses. It found that a block
restored after a prune was charged to no producer, because SQLite's row had lost the key with the
header. The memory store did not have that fault.
