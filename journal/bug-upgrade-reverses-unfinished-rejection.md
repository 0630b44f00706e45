# An upgrade reverses a rejection that was unfinished during a downgrade

**Closed by [the commit log](storage-5.md#the-commit-log).** The rest of this page describes format 4.

- **Status:** Open.
- **Found by:** An independent test of storage, as a regression of [index generations](bug-stale-undo-reverses-decision.md).
- **Symptom:** Version 0.4.0 runs with an earlier index, and is killed after it commits a rejection but before it deletes the files or responds. After an upgrade, the blocks are held again.
- **Cause:** Version 0.4.0 does not update the generation file, so its index counts as stale.
- **Why it is open:** The files are the same as with an index restored from before an undo of the rejection, where the blocks are confirmed. Start-up keeps the data.
- **Workaround:** Repeat the rejection.
- **Test:** `test_unfinished_rejection_during_a_downgrade_survives_the_upgrade` (expected to fail)
