# A revocation was missing from `producer-limits` after a failed readmission

- **Found by:** an independent test of the core.
- **Symptom:** A key was revoked (200), readmitted (503, because a directory sync failed) and revoked again (200). After
  a wipe, its blocks got 201.
- **Cause:** `ProducerLimits` kept its old value after it had renamed the new file. The second revocation equalled that
  value, and wrote nothing.
- **Fix:** It rewrites the file after a failed write.
- **Cost:** One more write of the file after such a failure.
- **Test:** `test_revocation_is_saved_after_a_failed_write_of_the_limits`.
