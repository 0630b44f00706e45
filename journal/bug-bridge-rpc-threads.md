# The bridge starved the node's RPC interface

- **Found by:** an independent test of the bridge on real `litecoind` processes.
- **Symptom:** Beside three `getblocktemplate` long polls, a block took 28 s. On version 0.3.0, reading
  transactions that a block had just confirmed saturated a Bitcoin Cash Node for 141 s.
- **Cause:** `waitfornewblock` occupied the last of four RPC threads. The pool mirror read every transaction
  of a list that was no longer current.
- **Fix:** A publisher polls `getbestblockhash`. The mirror reads 100 transactions at a time, and abandons its
  list when the best block changes.
- **Cost:** A publication starts up to 50 ms later, and an idle publisher makes 20 calls per second.
- **Test:** `test_bridge_leaves_a_single_rpc_thread_free` and, with a fake node,
  `test_pool_mirror_stops_reading_transactions_that_a_block_has_confirmed` in
  `tests/system/test_bitcoin_bridge_publishing.py`.
