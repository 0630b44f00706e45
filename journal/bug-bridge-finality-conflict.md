# A copy outside the finalized chain stopped the head

- **Found by:** an independent test of the bridge on real `litecoind` processes.
- **Symptom:** A faulty producer published its own chain of copies, and the head stopped once one had the
  lower ID.
- **Cause:** The bridge chose the lowest ID without regard to finality, and repeated the refused request.
- **Fix:** It tries the copies in the order of their IDs, and takes the first that the relay accepts as its
  head.
- **Cost:** None.
- **Test:** `test_copy_with_a_lower_id_outside_the_finalized_chain_is_passed_over` in
  `tests/system/test_bitcoin_bridge_publishing.py`.
