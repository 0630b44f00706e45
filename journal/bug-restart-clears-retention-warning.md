# A restart cleared the warning of stalled finality

**Found by** an independent test of the operator's remedies.

**Symptom.** With `retain_height_count` and a ledger that had stopped finalizing, `stalled_retention` vanished at a restart,
for another `retain_height_count` blocks. The `prune` that it advised got 409, because no prune may exceed the finalized height.

**Cause.** The tip's height at the last finalization was kept only in memory.

**Fix.** It is saved once the tip has risen 64 heights since, or at all after a start. An independent test of the first
version, which lacked the second condition, hid the warning with a restart every 60 heights. The warning advises `set-head --finalized`.

**Cost.** One index record per stall or start.

**Test.** `test_stalled_finality_is_reported_after_a_restart`.
