# An invalid producer set changed the limits of a restored index

- **Found by:** An independent test of storage.
- **Symptom:** On a restored index, `PUT /v1/producers` got 400. After a restart, `producer-limits` had the index's older ranges.
- **Cause:** The index was marked as knowing that file before the set was validated.
- **Fix:** Validation precedes every write. This costs nothing. By reading, a valid set that gets 503 still leaves the mark; repeating the request, as a 503 requires, replaces the limits anyway.
- **Test:** `test_invalid_set_on_a_restored_index_changes_no_limit`.
