# Handshakes ignore the upload limit (open)

- **Found by:** A reported lead, reproduced with a real node.
- **Symptom:** With `max_upload_mbps = 0.1`, a node sent 0.43 Mbit/s to 64 unreachable configured peers, and 0.03 Mbit/s to four.
- **Cause:** `NetworkDriver` passes DTLS flights and alerts directly to the socket, so the pacer never sees them.
- **Status:** Open, and no fix has been tried. Dropping them at the limit would let forged datagrams block all
  handshakes, and charging them in full would let those stop block data. The next step is to charge them to the
  pacer, up to half of the limit.
- **Test:** `test_unanswered_dials_stay_within_the_upload_limit`, expected to fail.
