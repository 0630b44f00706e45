# An index restore lost a revocation that `producer-limits` never listed

- **Found by:** An independent test of storage.
- **Symptom:** An unconfigured key was revoked after an index rebuild, or its revocation got 503 and the node restarted. A restored older index then admitted the key.
- **Cause:** The file gained a key by comparison with the previous producer set, which the rebuild or the restart had lost.
- **Fix:** The file lists each key from its admission on, in the same format. If that write has failed, the index records the key's revocation until the file has it. A restored index that only predates an admission does not mark that key as revoked, so a newer one can still be restored.
- **Cost:** One line per key, and a file write for each new key. On a full disk an admission takes effect but gets 503, as a limit does.
- **Limit, by reading:** The file lacks the unconfigured keys that were removed under version 0.4.0.
- **Tests:** `test_revocation_after_a_rebuild_survives_an_index_restore`, `test_revocation_with_a_failed_file_write_survives_a_restore`, `test_restore_of_an_index_from_before_an_admission_revokes_no_key`
