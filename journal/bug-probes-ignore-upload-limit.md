# Capacity probes ignored the upload limit

- **Found by:** An independent test of networking.
- **Symptom:** With `max_upload_mbps = 1`, a node sent 27 Mbit/s while eight peers connected.
- **Cause:** The pacer charged at most 100 ms for a train of up to 1.3 MB, and trains grew and
  repeated to resolve rates far above the limit.
- **Fix:** The pacer charges every train packet at least at the limit. A head or a tail has at most
  100 ms of the limit, or 8 packets, which bounds the pause after it. Fits above three times the
  limit count as equal, and so do tails above the limit.
- **Cost:** With a limit above the real rate, a token bucket of 100 ms at the limit hides that rate.
  Below 0.8 Mbit/s, the pause after a train grows, to 0.8 s at 0.1 Mbit/s. Nothing changes without a
  limit.
- **Test:** `UploadLimit` in `transport_test`
