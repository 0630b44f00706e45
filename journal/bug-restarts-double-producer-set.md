# Each start on a restored index doubled the producer set

- **Found by:** An independent test of [the fix for a narrowed range](bug-restore-narrows-key-range.md), which caused it.
- **Symptom:** With overlapping ranges of one key in `producer-limits`, the set had 2, 3, 5, 9 and more entries. The 17th start failed.
- **Cause:** The limits now apply at each start until the producers are set again, and `apply_limits` was not idempotent.
- **Fix:** A range within one limit stays whole. This costs nothing.
- **Test:** `test_restart_on_a_restored_index_adds_no_range`.
