# A start without enough memory answered 404 for a confirmed block

- **Found by:** An independent test of storage.
- **Symptom:** The first start on a restored index had 240 MiB for a block of 256 MiB. The node ran, and that block got 404.
- **Cause:** Start-up skipped the file. It also ended the index's restored state, so a later start could refuse the block: the [reverted producer check](bug-revoked-file-adopted.md) did, and by reading so does the finalized height.
- **Fix:** The start fails and names the file, as it does for an unreadable one. The next start repeats the recovery.
- **Cost:** Availability: a node needs the memory for its largest unindexed block in order to start, unless that file is moved away.
- **Test:** `test_start_without_the_memory_for_an_unindexed_block_loses_nothing`.
