# After an undone prune, a reader missed a delivery without a `pruned` event

**Found by** an independent test of the core.

**Symptom.** A reader disconnected after an orphan's `held` event. The orphan was delivered and pruned, and the prune was undone.
The reader resumed with `from_height`, and got neither `delivered` nor `pruned`. Without `from_height`, `below_height` was too low.

**Cause.** `describe_pruned_events` considered the last 256 blocks whose `held` event was deleted, and the last event's block.

**Fix.** It considers every block with an event in the deleted range.

**Cost.** The first reader that passes deleted events after a start scans the index, and so does each such reader between an
undo and a prune to the former height. Other lookups wait. That query took 83 ms on a synthetic table of 525,600 blocks, which is one year.

**Test.** `test_pruned_event_covers_a_late_delivery_after_an_undo`.
