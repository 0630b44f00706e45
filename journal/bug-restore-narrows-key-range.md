# A start on an older index narrows a key's height range for newer ones (open)

**Found by** an independent test of storage.

**Symptom.** The ledger extends a key's range. The node starts on an index from before that, and then on the newer one. The key has the former range.

**Cause.** `save_limits` writes the restored index's range to `producer-limits`, which then restricts the newer index like a later limit.

**No fix has been tried.** The file could keep its range while the index is restored, as it does for an absent key.

**Test.** `test_restore_of_an_index_from_before_an_extension_narrows_no_range` is expected to fail.
