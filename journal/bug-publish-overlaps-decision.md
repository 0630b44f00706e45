# A publish request that overlapped a decision matched no serial order

**Found by** an independent test of the core, with concurrent requests on one node and no fault.

**Symptom.** In 100 publish requests that overlapped the rejection of their parent, 27 to 34 got 503 `storage_failure`
and 15 got 201 with `delivered` false. In a fifth of the overlaps with finality, the competitor appeared after
`PUT /v1/head` had been answered.

**Cause.** A publish request was checked against the index while a decision was queued or being written, and committed
after it. Only prunes and rejections waited for earlier saves.

**Fix.** Each decision, now including the producer set, names the heights that it may exclude. It waits for the earlier
publish requests at those heights, and a later publish request at such a height waits for it. The request also repeats its index
lookups if a rejection has outdated them. Refusing the block at its commit was no option: it is spreading by then, and a
4xx must change nothing.

**Cost.** Finality and a new producer set can wait for concurrent publish requests. A publish request waits for a concurrent rejection's or
producer set's commit, but not for the deletion of files. A block above the finalized height does not wait for finality.

**Tests.** `tests/system/test_concurrent_decisions.py`.
