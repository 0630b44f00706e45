# An index from before a wipe deletes blocks that were saved again

**Found by** an independent test of the undo files, and by a recorded history with random faults.

**Symptom.** Prune and back up the index. Then wipe the node, or rebuild the index while no block file exists, and save the pruned blocks again. Restoring that index deletes them.

**Cause.** Start-up recorded a rebuild only if it found block files, and a wipe restarted the undo files' sequence numbers.

**Fix.** The log of undo files had needed three corrections, because it replayed decisions by sequence number, and histories diverge after
a wipe, a restore or a downgrade. `IndexGeneration` replaces it: each start and each undo commits a random ID to the index, and then renames one
file among the blocks to it. An index that lacks the file's ID loses the decisions that would delete an existing file, `.incoming` files included.
The index keeps 1,000 IDs, so that older blocks beside a current index reverse no decision.

**Rejected.** Beginning an empty node's generation only at its first save, which would then take four syncs instead of two.

**Cost.** One commit and one directory sync per start and per undo. A restored index loses its unfinished deletions. As in version 0.4.0, it
does not repeat a later undo after which no block was saved again.

**Tests.** `test_index_from_before_a_start_without_blocks_deletes_no_block`, `test_index_from_before_a_full_restore_deletes_no_block`,
`test_snapshot_from_before_an_undo_keeps_blocks_with_temporary_names`.
