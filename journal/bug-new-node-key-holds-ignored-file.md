# A new node key made start-up hold an ignored block

- **Found by:** An independent test of [the producer check at start-up](bug-revoked-file-adopted.md).
- **Symptom:** Start-up ignored an uncommitted block of a revoked key. After a later replacement of `node.key`, the block was held.
- **Cause:** The file stayed, and the generation file's name derives from `node.key`, so the index no longer counted as current.
- **Fix and cost:** The first start [removes the file](bug-ignored-file-undoes-rejection.md).
- **Test:** The last assertion of `test_uncommitted_block_of_a_revoked_key_is_not_held_at_start`.
