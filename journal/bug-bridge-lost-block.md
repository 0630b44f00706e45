# A publisher built on a block whose only relay copy was lost

- **Found by:** an independent test of the clients.
- **Symptom:** No later block reached the peers' nodes, although the publisher's node had the lost block.
- **Cause:** The relay lists a damaged block as delivered, so the bridge took it for a copy.
- **Fix:** When the relay warns that no peer supplies a damaged block, the bridge publishes the node's data
  under that block's header and signature.
- **Cost:** The bridge parses the warning's text, which appears after 10 s and only if the relay has no other
  `chain_gap` warning. It repairs at most one block every 5 s.
- **Test:** `test_block_whose_only_relay_copy_is_lost_is_restored_from_the_node` in
  `tests/system/test_bitcoin_bridge_publishing.py`.
