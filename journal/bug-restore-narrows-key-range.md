# A start on an older index narrowed a key's height range for newer ones

**Found by** an independent test of storage.

**Symptom.** The ledger extends a key's range. The node starts on an index from before that, and then on the newer one. The key had the former range.

**Cause.** `save_limits` wrote the restored index's range to `producer-limits`, which then restricted the newer index like a later limit.

**Fix.** An index that does not know the file changes none of its ranges. Before, that applied only to keys that the index lacked.

**Cost.** If an operator puts an older `producer-limits` beside a newer index, the file keeps its wider ranges until the producers are set again.

**Test.** `test_restore_of_an_index_from_before_an_extension_narrows_no_range`.
