# An index from before a wipe deletes blocks that were saved again (open)

**Found by** an independent test of the undo files, and by a recorded history with random faults.

**Symptom.** Prune and back up the index. Then wipe the node, or rebuild the index while no block file exists, and save the pruned blocks again. Restoring that index deletes them.

**Cause.** Start-up records a rebuild only if it finds block files, and a wipe restarts the undo files' sequence numbers.

**Fix.** None yet, and none tried. A file among the blocks could name the index's event epoch; start-up would treat an index of another epoch as one from before a rebuild.

**Test.** `test_index_from_before_a_start_without_blocks_deletes_no_block` is expected to fail.
