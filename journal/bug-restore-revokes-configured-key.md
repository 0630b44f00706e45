# An index from before an admission revoked a configured key

**Found by** an independent test of [the fix for keys with a height range](bug-restore-revokes-ranged-key.md).

**Symptom.** The ledger admitted a key, which was then added to `config.toml`. After a start on an older index and a restore of the newest, the key was missing.

**Cause.** A configured key that a restored index lacked counted as revoked in `producer-limits`.

**Fix.** A restored index revokes no key. This costs nothing.

**Test.** The configured cases of `test_restore_of_an_index_from_before_an_admission_revokes_no_key`.
