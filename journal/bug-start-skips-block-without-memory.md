# A start without enough memory left a confirmed block out of a restored index

- **Found by:** An independent test of [the producer check at start-up](bug-revoked-file-adopted.md), which exposed it.
- **Symptom:** The first start on a restored index had 240 MiB for a block of 256 MiB. That block got 404, also after a start without the limit.
- **Cause:** Start-up skipped the file, but ended the index's restored state. The next start applied the old producer set to the file. The finalized height had the same gap.
- **Fix:** The start fails with "out of memory", as it does for an unreadable file, and the next one repeats the recovery.
- **Cost:** Availability: a node needs the memory for its largest unindexed block in order to start.
- **Test:** `test_start_without_the_memory_for_an_unindexed_block_loses_nothing`.
