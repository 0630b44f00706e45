# An index restore brings back a revoked key's rejected blocks (open)

**Found by** an independent test of [the fix for a restored rejection](bug-restored-rejection-across-gap.md), which causes it.

**Symptom.** On a pruned node, a restored index loses the rejection of a revoked key's blocks. The node fetches them again,
and without a head they can become its tip.

**Cause.** The start undoes every rejection below a gap. The blocks then count as lost, and the producer set does not apply to those.

**No fix has been tried.** The earlier fix stays, because it prevents the deletion of held blocks. The start could keep
a rejection whose block the producer set excludes.

**Test.** `test_restored_index_does_not_fetch_the_blocks_of_a_revoked_key`, expected to fail.
