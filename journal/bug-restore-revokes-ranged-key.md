# An index from before an admission revoked a key with a height range

**Found by** an independent test of [the list of admitted keys](bug-revocation-not-recorded.md), which caused it.

**Symptom.** A key was admitted with `first_height`. After a start on an older index and a restore of the newest, the key was missing.

**Cause.** A restored index that lacked a key counted as its revocation, unless the key had no range and was not configured.
A second test found [the configured case](bug-restore-revokes-configured-key.md), which also occurred before that change.

**Fix.** It never does. This costs nothing.

**Test.** `test_restore_of_an_index_from_before_an_admission_revokes_no_key`.
