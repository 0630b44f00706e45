# Start-up holds an uncommitted block of a revoked producer

**Closed by [the commit log](storage-5.md#the-commit-log).** The rest of this page describes format 4.

- **Status:** Open. Two fixes were tried and reverted, because they hid or deleted confirmed blocks.
- **Found by:** An independent test of storage.
- **Symptom:** A block file is written while commits fail. Its producer is revoked and the node is killed. The next start holds the block. Another test showed it with slow syncs and SIGTERM, without a failure.
- **Cause:** `adopt_block_files` does not check the producer set. A revocation keeps held blocks, and a rebuilt or restored index lacks them. Such a confirmed block and an uncommitted one are both a valid file without an index entry.
- **Workaround:** Reject the block.
- **Tests:** `test_uncommitted_block_of_a_revoked_key_is_not_held_at_start` is expected to fail. `test_snapshot_of_the_index_from_before_an_admission_loses_no_block` fails with the check alone.

## Attempts

In both, each producer set began an index generation, so that an index with the latest generation would have the set that admitted
every block it lacks. Both removed the bug in 8 of 8 variants on real processes, of which 5 showed it before.

**Ignoring the file** (f8cbf4a). The remaining file [made a restore undo a rejection](bug-ignored-file-undoes-rejection.md), and
[was held after a new node key](bug-new-node-key-holds-ignored-file.md). [A downgrade hid confirmed blocks](bug-downgrade-hides-admitted-blocks.md), and
[decisions waited for a directory sync](bug-revocation-waits-for-directory-sync.md).

**Deleting the file** (7e64332), with a marker file that detected a run of 0.4.0. It deleted confirmed blocks after
[a restore of the node key](bug-restored-node-key-deletes-blocks.md), [a readmission during a save](bug-readmission-during-save-deletes-block.md) and
[a restore over the data directory](bug-overlay-restore-deletes-blocks.md). It also [lost a rejection](bug-rejection-after-revocation-unrecorded.md).

A generation shows that an index is old, but not that it is current, so a check that rests on it risks confirmed data. That is worse than holding
a block which arrived before its key's revocation. Not tried: listing the pending saves in the revocation's commit, which misses those that begin during that commit.
