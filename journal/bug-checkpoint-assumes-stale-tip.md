# Below a checkpoint's gap, the former tip counts as an ancestor (open)

**Found by** an independent test of the core.

**Symptom.** A node stops with two competitors, of which its tip later loses. It restarts with a checkpoint two heights
above. The losing block can then be finalized and cannot be rejected; for the true ancestor it is the reverse.

**Cause.** `IndexUpdater::set_checkpoint` keeps the main chain's marks below a checkpoint that no stored block connects to them.

**Why no fix is possible in general.** A checkpoint is a height and a hash, and is used where the peers have pruned the
blocks below it. Take two executions in which either competitor is its ancestor. The node's inputs differ only in a hash
that it cannot invert, so it answers a rejection of one competitor alike in both. Accepting deletes an ancestor in the
first, and refusing keeps a rejected block in the second. Fetching the connecting headers would decide only the cases in
which no checkpoint was needed. The blocks above the checkpoint are unaffected, and a prune removes those below.

**Test.** Since [the header tree](header-tree.md), a rejection below the gap gets 409, so `test_ancestor_below_a_checkpoint_gap_cannot_be_rejected` passes. Finality and
the list of side blocks still follow the former tip: `test_ancestor_below_a_checkpoint_gap_can_be_finalized` is expected to fail.
