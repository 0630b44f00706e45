# No remedy of the alert for undelivered blocks worked below a checkpoint

**Found by** an independent test of the operator's remedies.

**Symptom.** After a checkpoint above held orphans, `undelivered_blocks` stayed positive, and `reject` and `import` got 409.

**Cause.** The count is correct: those blocks are the checkpoint's ancestors, and are never delivered. The alert did not name the
remedy, which is a prune.

**Fix.** Its description does. The node is unchanged.

**Test.** `test_undelivered_blocks_below_a_checkpoint_can_be_pruned` shows the remedy, and passes on the earlier node too.
