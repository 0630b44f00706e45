# Start-up held an uncommitted block of a revoked producer

- **Found by:** An independent test of storage.
- **Symptom:** A block file is written while commits fail. Its producer is revoked and the node is killed. The next start held the block. Another test showed it with slow syncs and SIGTERM, without a failure.
- **Cause:** `adopt_block_files` did not check the producer set. The check alone would lose data: a revocation keeps held blocks, and a rebuilt or restored index lacks them. Such a confirmed block and an uncommitted one are both a valid file without an index entry.
- **Fix:** Each producer set begins an index generation. An index that has the latest generation therefore has the set that admitted every block it lacks, and start-up ignores a file outside that set, as it does below the finalized height. The file is not deleted.
- **Limit:** A rebuilt or restored index cannot tell the two kinds of file apart, and holds both.
- **Cost:** One more commit, rename and directory sync for each `PUT /v1/producers`. An ignored file stays until a start after its height is pruned, and each start verifies it.
- **Tests:** `test_uncommitted_block_of_a_revoked_key_is_not_held_at_start`. `test_snapshot_of_the_index_from_before_an_admission_loses_no_block` fails with the check alone.
