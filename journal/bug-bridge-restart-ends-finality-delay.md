# A restart of the sending relay ended the wait for copies in transit

- **Found by:** An independent test of [that wait](bug-bridge-slow-copies-split.md).
- **Symptom:** The other publisher's relay restarted for 3 s during a slow transfer. The bridge finalized its own copies meanwhile, and the relays split.
- **Cause:** A block counts as missing only while a connected peer holds it, and one sample without missing blocks shortened the delay to 10 s.
- **Fix:** The long delay lasts until the relay has been ready and without missing blocks for 10 s.
- **Cost:** With several producer keys, finality lags by up to 300 s if the bridge sees a missing block at least every 10 s.
- **Test:** `test_finality_waits_through_an_interruption_of_a_transfer`
