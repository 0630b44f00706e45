# An uncommitted child of a rejected block is relayed

- **Status:** Open.
- **Found by:** An independent test of storage.
- **Symptom:** While commits fail on a full index disk, the ledger rejects the parent of an uncommitted block. The node answers 410 for the child, but a new peer receives and holds it, without delivering it.
- **Probable cause:** The pending save keeps the block available to peers until a commit succeeds.
- **Attempts:** None. It was found shortly before the release, and loses no data.
- **Test:** `test_uncommitted_child_of_a_rejected_block_is_not_relayed` (expected to fail; not strict, because it waits only 5 s for the relay)
