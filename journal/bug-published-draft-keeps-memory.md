# A draft that was published without a delta blocked the next one

**Found.** An independent test of the peer layer published a draft directly after its append. An append to the
next height's draft, which needed that memory, got 409.

**Cause.** A draft counted as published only once a delta had used it. A block has no delta if the draft's parts
are unsent, in transit or older than the links.

**Fix.** A draft also counts as published when the ledger publishes a block of its producer, at its height or above,
that starts with all of its transactions. It then sends no further part. A further transaction ends that state.

**Cost.** A publish request compares the drafts' transaction IDs with the block's on the network thread, up to
the first difference.

**Test.** `test_draft_published_without_a_delta_yields_its_memory` in `tests/system/test_draft_lifetime.py`.
