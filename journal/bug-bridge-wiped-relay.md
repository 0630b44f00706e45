# A publisher forked the chain of copies after a wipe of its relay

- **Found by:** a reading of the bridge's code; the test below reproduced it.
- **Symptom:** It published the whole chain again and finalized its own copies.
- **Cause:** A relay that dials no peers is ready at once, before its former peers reconnect.
- **Fix:** If the node is ahead when the bridge or the relay starts, publication waits until the relay has a
  peer's blocks, or for 20 s, which is twice the longest redial interval of a configured peer.
- **Cost:** A relay without peers publishes such a backlog 20 s late. If all peers stay away for longer, the
  result is a split, which the bridge reports.
- **Test:** `test_publisher_of_a_wiped_relay_waits_for_its_peer` in
  `tests/system/test_bitcoin_bridge_publishing.py`.
