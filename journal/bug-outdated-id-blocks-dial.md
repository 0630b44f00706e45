# A host's former node ID blocked every dial of its current one

- **Found by:** An independent test of networking.
- **Symptom:** With both IDs configured at one address, and the former sorting lower, the node never
  connected.
- **Cause:** An address has one handshake at a time, and further dials were dropped. Both IDs were
  due at the same instant, so the same one always won.
- **Fix:** A handshake records the IDs whose dials or key renewals it suppresses. If it fails on a
  certificate with one of those IDs, a dial of that ID follows at once.
- **Cost:** One failed handshake precedes the connection.
- **Test:** `test_outdated_node_id_does_not_block_the_current_one`
