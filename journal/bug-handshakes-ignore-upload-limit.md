# Handshakes ignore the upload limit

- **Found by:** A report, reproduced with a real node.
- **Symptom:** With `max_upload_mbps = 0.1`, a node sent 0.43 Mbit/s to 64 unreachable configured peers, and 0.03 Mbit/s to four.
- **Cause:** `NetworkDriver` passes DTLS flights and alerts directly to the socket, so the pacer never sees them.
- **Difficulty:** Dropping them at the limit would let forged datagrams block all handshakes, and charging
  them in full would let those stop block data.
- **Failed attempt:** A token bucket in `NetworkDriver` dropped only ClientHellos without a cookie, above half of
  the limit. With a limit of 0.1 Mbit/s, the traffic to 60 unreachable peers fell from 0.35 to 0.05 Mbit/s. But
  those dials took the tokens: one of four reachable peers connected in 25 s, instead of all four in 0.5 s (one run each).
- **Fix:** `HandshakeQueue` sends flights at half of the limit, in turns by class and by address, and the pacer is charged for them. It charges at
  the limit instead of the pacing rate, or forged datagrams could stop the pacer of a line that is slower than half of the limit.
- **Tests:** `tests/system/test_upload_limit.py`.
