# One owner for a block, and decisions that reach every component

## Problem

In 0.3.0 a block's assembly, early write, stream and cached copy were in four containers, and the engine released
them in two places. One place was not reached when the queue of unsaved blocks was full, which leaked 31 MB per
block. A record ended with its save, so a rejection or a prune could not find the stream and the cached copy, and
a peer that connected 10 s later received the rejected block.

## Ownership

I first planned destructors that call the other components. The fetch's cancellation allocates and needs the
time, so a failed allocation would have terminated the process, where today it restarts the engine. Instead the
record holds the assembly and the early write, and `set_state` alone emits the two release actions. The record
now has the states `verified` and `held`, and lasts as long as the block has a stream or a cached copy.

A block that finds the queue of unsaved blocks full used to be fetched again. It now keeps its stream, and is saved
from the cache if room appears first. With every save failing, resident memory is 346 MiB after 15 blocks of 32 MB
and 348 MiB after 30 (two processes).

## Refused descendants

They were known only in memory, so after a restart the next descendant looked like an orphan.

| Option | Why not |
| --- | --- |
| Keep the saved cursor before them | A streamed descendant arrives before the log has been read again. |
| Save the 4,096 remembered IDs as one record | It forgets, and cannot reject an orphan that is already stored. |
| Rows in `blocks` with negative sequence numbers | Every query of that table would have to exclude them. |
| A new table without a new format version | An undo in 0.3.0 would leave rows that refuse valid blocks after the next upgrade. |

Format 4 has a table for them, and one view joins it to the other rows, so rejection and its undo needed almost no
change. The migration deletes the peers' cursors, so that a directory of 0.3.0 learns the headers that it passed.

An independent check found that the fault remained once the ledger had finalized: a descendant at a finalized height
was refused for that reason first, and left no entry. Nine later ones were held, and the advised checkpoint undid the
finality. The parent is now checked first, and that advice is never given against a finalized block. A descendant
whose connecting headers are all below the prune height is still held as an orphan, because those are not requested.

Left: on a full btrfs the migration uses `reserved-space`, like any decision. If another program then fills the disk
again and the node is killed, the next start failed in three of five runs.

## Jobs that do not return

Every job has a timeout of 10 s plus its bytes at 20 MB/s. The age counts maintenance ticks instead of clock time,
because a node would otherwise report a stalled disk after each SIGSTOP. A waiting publish call is not failed: on a
shared host, saves of 10 s succeed. Callers that did not wait queued 3.6 GB within the timeout, so publishing now
has a limit of its own. Reading the code found a second silent stall: when the index could not be read,
the check for a stalled chain failed too, and said nothing.

## Tests

The tracker's reference model restated the code, and caught 10 of 24 mutations. The new random test checks
properties: resources are paired, nothing unneeded or unsigned is admitted, limits hold, and with one correct holder
everything completes and is released. Of 40 other mutations, it catches 25, and the directed tests of timeouts and
fairness catch the rest. The first version of both caught 33; I added checks for the seven survivors.
