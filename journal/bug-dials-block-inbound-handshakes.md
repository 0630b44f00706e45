# Unanswered dials blocked inbound handshakes

- **Found by:** An independent test of networking.
- **Symptom:** With 160 unreachable configured addresses, a running configured peer of the same
  subnet could not connect.
- **Cause:** The limit of pending inbound handshakes also counted the node's own dials.
- **Fix:** It counts only the handshakes in which the node is the server. The limits of configured
  peers and of discovery bound the others.
- **Cost:** None.
- **Test:** `test_unanswered_dials_do_not_block_inbound_handshakes`
