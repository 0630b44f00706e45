# A failed decision took effect at the next start

- **Found by:** An independent test of storage.
- **Symptom:** A prune, rejection or head change got 503 because the index's sync failed. Its
  reversal got 200. After SIGKILL, the failed decision applied and deleted blocks.
- **Cause:** SQLite forgets a commit whose sync fails, but its frames stay in the log. The reversal
  changed no row, so nothing overwrote them. `producer-limits` had
  [the same defect](bug-failed-readmission-erases-revocation.md).
- **Fix:** After a failed commit, `Database` at once commits a change of the header alone, and runs
  no other transaction until that is durable. A prune or undo that changes nothing still starts a
  transaction.
- **Cost:** One more sync after a failed commit. While syncs fail, decisions that change nothing get
  503 too.
- **Test:** `tests/system/test_failed_writes.py`
