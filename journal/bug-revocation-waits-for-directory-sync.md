# A revocation waited for a sync of the block directory

- **Found by:** An independent test of [the producer check at start-up](bug-revoked-file-adopted.md), which caused it.
- **Symptom:** With 8 s syncs of `blocks/`, a revocation and the next decision took 8 s.
- **Cause:** The new generation was written inside the decision. Once the next save wrote it instead, a later decision waited for that save's lock.
- **Fix:** That check was reverted before its release, which reopened the bug that it addressed.
- **Test:** `test_revocation_does_not_write_to_the_block_directory`
