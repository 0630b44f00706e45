# The ignored file of a revoked key made a restore undo a rejection

- **Found by:** An independent test of [the producer check at start-up](bug-revoked-file-adopted.md), which caused it.
- **Symptom:** Start-up ignored an uncommitted block of a revoked key, and the ledger rejected its parent. A restore of a later index backup undid the rejection, and the key's blocks became the tip.
- **Cause:** The file stayed, and a restored index protects every file, including its rejected ancestors.
- **Fix:** That check was reverted before its release, which reopened the bug that it addressed.
- **Test:** None; the code is gone.
