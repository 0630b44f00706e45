# An index restore brought back a revoked key's rejected blocks

**Closed by [the commit log](storage-5.md#the-commit-log).** The rest of this page describes format 4.

**Found by** an independent test of [the fix for a restored rejection](bug-restored-rejection-across-gap.md), which caused it.

**Symptom.** On a pruned node, a restored index lost the rejection of a revoked key's blocks. The node fetched them again,
and without a head they could become its tip.

**Cause.** The start undid every rejection below a gap. The blocks then count as lost, and the producer set does not apply to those.

**Fix.** The generation file lists the current rejections, and an undo rewrites it before the next save. No held block descends
from a listed block, so a restored index keeps those rejections. The list omits blocks below the checkpoint, whose descendants are
exempt. Keeping the rejections of unadmitted keys instead would delete held blocks if the ledger had readmitted the key and undone them.

**Cost.** 32 bytes and one read of the file per rejection. Each start and undo reads the rejections, and rewrites the file if they differ.

**Open.** If the index was rebuilt or wiped after the backup, the replaced index lacked the rejection too. Files above a gap may then
descend from the block, so the rejection is still undone. The index would need a mark that subjects such blocks to the producer set.

**Tests.** `test_restored_index_does_not_fetch_the_blocks_of_a_revoked_key`, whose case `rebuild` is expected to fail;
`test_rejection_below_a_gap_stays_only_if_it_applied_to_the_files`.
