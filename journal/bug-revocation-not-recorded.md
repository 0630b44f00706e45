# An index restore loses a revocation that `producer-limits` never listed

- **Status:** Open.
- **Found by:** An independent test of storage.
- **Symptom:** An unconfigured key is revoked after an index rebuild, or its revocation gets 503 and is repeated only after a restart. A restored older index then admits the key.
- **Cause:** The file gains a key by comparison with the previous producer set, which the rebuild or the restart has lost.
- **Attempts:** None. A fix must record the whole set outside the index, which changes the file's meaning and makes every admission write it.
- **Workaround:** Set the producers again after a restore.
- **Test:** `test_revocation_after_a_rebuild_survives_an_index_restore` (expected to fail)
