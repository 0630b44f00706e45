# A restore over the data directory deleted blocks after a downgrade

- **Found by:** An independent test of [the producer check at start-up](bug-revoked-file-adopted.md), which caused it.
- **Symptom:** Version 0.4.0 admitted a key. After `cp -a BACKUP/. DATA/` and an upgrade, start-up deleted the blocks of that key.
- **Cause:** The backup brought back the marker file whose absence indicated a run of 0.4.0.
- **Fix:** That check was reverted before its release, which reopened the bug that it addressed.
- **Test:** None; the code is gone.
