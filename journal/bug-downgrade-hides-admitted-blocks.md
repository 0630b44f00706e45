# After a downgrade, a restored index hid the blocks of a newly admitted key

- **Found by:** An independent test of [the producer check at start-up](bug-revoked-file-adopted.md), which caused it.
- **Symptom:** Version 0.4.0 admitted a key and held its blocks. An earlier index was restored, and the node upgraded. Those blocks got 404.
- **Cause:** Version 0.4.0 does not begin generations, so the restored index counted as current.
- **Fix:** That check was reverted before its release, which reopened the bug that it addressed.
- **Test:** `test_index_from_before_an_admission_by_the_previous_release_loses_no_block`
