# The recheck read a replaced file's old inode

- **Found by:** An independent test of storage.
- **Symptom:** Reads got 503 after an intact copy was renamed over a damaged file.
- **Cause:** The cache of open files kept the damaged one.
- **Fix:** A failed read closes the file.
- **Cost:** One more open for each read of a damaged file.
- **Test:** `test_damaged_file_can_be_replaced_by_a_rename`
