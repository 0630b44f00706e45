# Two bridges that published one backlog finalized different copies

- **Found by:** an independent test of the clients.
- **Symptom:** Connected relays split permanently. One of them could become unready, which stopped its publisher.
- **Cause:** A batch ignored copies that arrived during it, and the bridge finalized its copies before the others'
  could arrive.
- **Fix:** A batch ends at a new copy. With several producer keys, the depth counts from the head of 10 s ago. If the
  head has changed since, it and all copies of the former head must descend from the block to finalize.
- **Cost:** That finality lags by 10 to 15 s. Each publication takes one more request.
- **Tests:** `test_batch_ends_at_a_copy_that_arrives_during_it`, `test_finality_waits_for_concurrent_copies`.
