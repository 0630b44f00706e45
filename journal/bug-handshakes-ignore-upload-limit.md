# Handshakes ignore the upload limit (open)

- **Found by:** A reported lead, reproduced with a real node.
- **Symptom:** With `max_upload_mbps = 0.1`, a node sent 0.43 Mbit/s to 64 unreachable configured peers, and 0.03 Mbit/s to four.
- **Cause:** `NetworkDriver` passes DTLS flights and alerts directly to the socket, so the pacer never sees them.
- **Status:** Open. Dropping them at the limit would let forged datagrams block all handshakes, and charging
  them in full would let those stop block data.
- **Failed attempt:** A token bucket in `NetworkDriver` dropped only ClientHellos without a cookie, above half of
  the limit. With a limit of 0.1 Mbit/s, the traffic to 60 unreachable peers fell from 0.35 to 0.05 Mbit/s. But
  those dials took the tokens: one of four reachable peers connected in 25 s, instead of all four in 0.5 s (one run each).
- **Next step:** Schedule dials and their retransmissions round-robin, and charge flights to the pacer, up to
  half of the limit. `Transport` has no call for that.
- **Test:** `test_unanswered_dials_stay_within_the_upload_limit`, expected to fail.
