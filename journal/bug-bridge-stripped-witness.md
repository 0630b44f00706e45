# The bridge rejected valid blocks beside `-rpcserialversion`

- **Found by:** a reading of the bridge's code; the test below reproduced it.
- **Symptom:** A copy without the coinbase witness was rejected where the node had the block. With
  `-rpcserialversion=0`, `getblock` omits witnesses, so complete copies differed from it, and a publisher sent
  incomplete blocks.
- **Cause:** The output of `getblock` was taken for the only correct serialization.
- **Fix:** Copies are checked against the header's commitments. A publisher checks its own data too, and names
  the option instead of publishing an incomplete block. Versions 0 and 1 were also tried once on real
  extension blocks; no test covers those.
- **Cost:** One more `getblock` call before each publication.
- **Test:** `test_node_that_omits_witnesses_checks_copies_and_publishes_no_stripped_block` in
  `tests/system/test_bitcoin_bridge_verdicts.py`.
