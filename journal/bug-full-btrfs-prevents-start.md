# A node could not start on a full btrfs

- **Found by:** The upgrade test of format 4.
- **Symptom:** An upgrade or a decision used `reserved-space`, another program took that space, and
  the next start failed with `ENOSPC`.
- **Cause:** Start-up rewrites the index's log, and btrfs needs free space to overwrite.
- **Fix:** The log, which has its own checksums, gets the no-copy-on-write attribute. That needs an
  empty file, so the first start checkpoints and truncates it. The database keeps btrfs's checksums.
- **Cost:** One checkpoint at the first start. The first write after a snapshot still needs free
  space, as do checkpoints.
- **Test:** `test_restarts_on_btrfs_after_another_program_took_the_reserve`
