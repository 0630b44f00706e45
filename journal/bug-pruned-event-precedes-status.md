# A `pruned` event arrived before the status reflected the prune

**Found by** an independent test of the core, with no fault.

**Symptom.** After 1 of 147 prunes, a reader got `pruned` with `below_height` 54, and then a status with `prune_height` 53.

**Cause.** Readers see a commit before the writer's job ends, for longest during a checkpoint of SQLite's log. They waited
for the engine only before block events.

**Fix.** If the engine's prune height is lower than `below_height`, the reader waits for the decisions that are pending at that
moment, whose end wakes it. Waiting for the height itself would never end after an undo.

**Cost.** One call to the engine for each page with deleted events. The event can wait for the decisions queued behind its prune.

**Test.** `test_status_reflects_a_pruned_event`.
