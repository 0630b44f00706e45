# Start-up holds an uncommitted block of a revoked producer

- **Status:** Open.
- **Found by:** An independent test of storage.
- **Symptom:** A block file is written while commits fail. Its producer is revoked and the node is killed. The next start holds the block. Another test showed it with slow syncs and SIGTERM, without a failure.
- **Cause:** `adopt_block_files` does not check the producer set.
- **Why it is open:** A revocation keeps held blocks, and a rebuilt or restored index lacks them. Such a confirmed block and an uncommitted one are both a valid file without an index entry, so the check could lose confirmed blocks. Start-up keeps the data. The index generation does not separate the two cases, because it does not change with the producer set; making it change is untried.
- **Workaround:** Reject the block.
- **Test:** `test_uncommitted_block_of_a_revoked_key_is_not_held_at_start` (expected to fail)
