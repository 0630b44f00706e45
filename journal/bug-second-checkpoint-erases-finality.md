# A second checkpoint erased finality

**Found by** an independent test of the core.

**Symptom.** The finalized tip became the checkpoint. The next start named a checkpoint on a side branch, and succeeded.
The head and the finalized block were gone, and the finalized blocks could be rejected.

**Cause.** `check_root_keeps_decisions` exempted every decision that named the previous checkpoint, so that a mistyped
one stays replaceable. See [bug-checkpoint-erases-finality.md](bug-checkpoint-erases-finality.md).

**Fix.** For finality, the exemption applies only if the block counts as delivered merely because it is the checkpoint.

**Cost.** None beyond that of the earlier fix.

**Test.** `test_second_checkpoint_keeps_the_finality_of_a_delivered_checkpoint`.
