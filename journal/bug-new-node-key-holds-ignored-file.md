# A new node key made start-up hold an ignored block

- **Found by:** An independent test of [the producer check at start-up](bug-revoked-file-adopted.md), which caused it.
- **Symptom:** Start-up ignored an uncommitted block of a revoked key. After a later replacement of `node.key`, the block was held.
- **Cause:** The file stayed, and the name of the generation file derives from `node.key`, so the index no longer counted as current.
- **Fix:** That check was reverted before its release, which reopened the bug that it addressed.
- **Test:** None; the code is gone.
