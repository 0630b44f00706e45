# An uncommitted child of a rejected block was relayed

- **Status:** Fixed.
- **Found by:** An independent test of storage.
- **Symptom:** While commits failed on a full index disk, the ledger rejected the parent of an uncommitted block. The node answered 410 for the child, but a new peer received and held it, without delivering it.
- **Cause:** A decision skipped the records of blocks that were being saved, so they kept their streams and their served copies until a commit succeeded.
- **Fix:** Any decision that excludes such a block, including a prune, finality and a revocation, releases its streams, deltas and served copy at once. Only the record waits for the save.
- **Cost:** If the decision is undone, or a running commit still holds the block, peers have to fetch it after its commit.
- **Test:** `test_uncommitted_child_of_a_rejected_block_is_not_relayed`
