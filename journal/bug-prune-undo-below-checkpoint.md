# The undo of a prune succeeded below the checkpoint

**Found by** an independent test of the operator's tools.

**Symptom.** After a prune and an index rebuild with `--checkpoint`, `prune --undo 1` succeeded, but importing the pruned blocks got 409.

**Cause.** The undo changes only the prune height. A node accepts no block up to its checkpoint, because that block's
`delivered` event would follow those of its descendants.

**Fix.** An undo from such a height gets 409. The message names the remedy, a rebuild with a lower checkpoint or none,
after which the imports succeed.

**Cost.** A node with a checkpoint needs a `from_height` above it.

**Test.** `test_undo_of_a_prune_below_the_checkpoint_is_refused`.
