# The remedy for a wrong checkpoint prevented the start

**Found by** an independent test of the operator's remedies.

**Symptom.** A node had delivered a child of its wrong checkpoint. With either option that `wrong_checkpoint` advised, it refused to start.

**Cause.** A checkpoint with delivered descendants can only rise, which the warning ignored.

**Fix.** In that state, the warning begins with the missing steps: set the head to the checkpoint, and reject its children.
The rule stays, because it protects delivered blocks from a mistyped option. This costs nothing.

**Test.** `test_wrong_checkpoint_with_a_child_can_be_removed`.
