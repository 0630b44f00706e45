# A full btrfs with compression prevented the start

- **Found by:** An independent test of storage.
- **Symptom:** In a directory with `chattr +c`, a start on a full disk failed with `ENOSPC`.
- **Cause:** The index's log inherited the compression flag, with which btrfs refuses to disable
  copy-on-write.
- **Fix:** The node first clears the log's compression flags.
- **Cost:** The log is not compressed.
- **Test:** `test_restarts_on_a_full_btrfs_with_compression`
