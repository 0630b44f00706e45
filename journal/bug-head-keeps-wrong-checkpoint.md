# A head at a delivered checkpoint prevented its correction

**Found by** an independent test of [the protection of finality](bug-second-checkpoint-erases-finality.md), which caused it.

**Symptom.** After the steps of the `wrong_checkpoint` warning, the start refused the correct checkpoint.

**Cause.** That fix protected the head too, and the warning advises moving the head to the checkpoint.

**Fix.** A head at the previous checkpoint is replaced with it, as in 0.4.0. Finality stays protected. This costs nothing.

**Test.** `test_head_at_a_delivered_checkpoint_is_replaced_with_it`.
