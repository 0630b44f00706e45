# A deleted delivered event was skipped silently after an undo

**Found.** A reading of the code during the fix of the other `pruned` events, then reproduced. A reader that
had a block's `held` event resumed after a prune and its undo, and got neither `delivered` nor `pruned`.

**Cause.** After an undo, `below_height` comes from the blocks whose `held` events lie in the gap. This gap
had none, so it was 0, which `from_height` excludes.

**Fix.** The block of the gap's last event also counts.

**Cost.** A backward scan of the index from that event to its block's row.

**Test.** `test_deleted_delivery_is_reported_after_an_undo` in `tests/system/test_pruned_events.py`.
