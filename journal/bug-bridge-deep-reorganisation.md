# A reorganisation beyond the finality depth stopped the bridge with a misleading error

- **Found by:** an independent test of the bridge on real `litecoind` processes.
- **Symptom:** The bridge repeated a refused request, while it kept running and the relay stayed ready. After
  a long split of the relays, no message named the remedy either.
- **Cause:** The bridge never compared the finalized block with the node's chain.
- **Fix:** It waits with one message while the node may still return, and exits with the remedy once the
  node's chain is the longer one. It also reports when its relay has finalized other copies than its peers.
  Neither state can end without an operator: the relay's finality is irreversible, and a copy's ID depends on
  its producer.
- **Cost:** The operator must restart the bridge after that exit.
- **Test:** `test_reorganisation_below_the_finalized_block_waits_and_then_ends_the_bridge` and
  `test_relays_that_finalized_different_copies_cause_a_message_whose_remedy_works` in
  `tests/system/test_bitcoin_bridge_publishing.py`.
