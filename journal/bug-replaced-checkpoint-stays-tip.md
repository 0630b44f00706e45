# A removed checkpoint remained the tip

**Found by** an independent test of the operator's tools.

**Symptom.** After a wrong checkpoint above the tip was removed or corrected, it stayed the tip, and the node delivered children of it.

**Cause.** Blocks below a raised root keep their main-chain mark. `set_root` took a marked child of the new root as proof that the tip descends from it.

**Fix.** If the tip is the previous root and was never delivered, `set_root` chooses the tip again. That costs one traversal from the head, or else from the root.

**Test.** `test_replaced_checkpoint_is_not_the_tip`.
