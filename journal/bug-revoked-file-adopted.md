# Start-up held an uncommitted block of a revoked producer (partly open)

- **Found by:** An independent test of storage.
- **Symptom:** A block file is written while commits fail. Its producer is revoked and the node is killed. The next start held the block. Another test showed it with slow syncs and SIGTERM, without a failure.
- **Cause:** `adopt_block_files` did not check the producer set. The check alone would lose data: a revocation keeps held blocks, and a rebuilt or restored index lacks them. Such a confirmed block and an uncommitted one are both a valid file without an index entry.
- **Fix:** Each producer set begins an index generation. An index that has the latest generation therefore has the set that admitted every block it lacks, and start-up removes a file outside that set.
- **First version:** It [kept the file](bug-ignored-file-undoes-rejection.md), [trusted a generation after a downgrade](bug-downgrade-hides-admitted-blocks.md) and [wrote the generation inside the decision](bug-revocation-waits-for-directory-sync.md).
- **Open:** The two kinds of file remain alike, and both are held, if the next start follows a rebuild, a restore, a new `node.key`, a run of 0.4.0 or a failed start. Reject such a block.
- **Cost:** One more commit, rename and directory sync before the first save after each `PUT /v1/producers`.
- **Tests:** `test_uncommitted_block_of_a_revoked_key_is_not_held_at_start`, whose restored case is expected to fail. `test_snapshot_of_the_index_from_before_an_admission_loses_no_block` fails with the check alone.
