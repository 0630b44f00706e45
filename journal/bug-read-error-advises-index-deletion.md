# A transient read error advised deleting the index

- **Found by:** An independent test of the core under read faults.
- **Symptom:** After `EIO` on an intact index, the error said "database disk image is malformed; delete it". Following it loses the ledger's decisions and the event IDs.
- **Cause:** SQLite reports `EIO` as corruption, in queries and in its integrity check, and the node's advice took that literally.
- **Fix:** The advice begins with a restart, which tells the two apart, and moves the files instead of deleting them. SQLite's last `errno` was not used: it is kept for each file and outlives its error. This costs nothing.
- **Test:** `test_read_error_of_the_index_is_no_reason_to_replace_it`
