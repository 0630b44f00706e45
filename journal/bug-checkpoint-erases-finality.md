# A mistyped checkpoint erased the head and finality

**Found by** an independent test of the operator's tools.

**Symptom.** After one start with a wrong checkpoint below the finalized height, the head and the finalized block were gone and the prune
height had fallen. The finalized block could then be rejected.

**Cause.** `set_root` resets the decisions that contradict the root, and nothing compared a new checkpoint with them first.

**Fix.** A start refuses a checkpoint that the index shows to be on another branch than the head or the finalized block.

**Cost.** To force another branch, an operator first moves the head back, or rebuilds the index if the finalized block is wrong.

**Test.** `test_checkpoint_that_contradicts_a_decision_is_refused`.
