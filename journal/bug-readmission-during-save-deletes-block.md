# A readmission during a slow save let a restore delete the block

- **Found by:** An independent test of [the producer check at start-up](bug-revoked-file-adopted.md), which caused it.
- **Symptom:** A key was revoked and readmitted during one save. After a restore of a snapshot from between the two requests, start-up deleted the confirmed block.
- **Cause:** A generation was written before a block's file, but not before its commit.
- **Fix:** That check was reverted before its release, which reopened the bug that it addressed.
- **Test:** None; the code is gone.
