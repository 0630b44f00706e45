# An outage of 5 to 10 s ended the wait for copies in transit

- **Found by:** An independent test of [the wait for a reconnecting holder](bug-bridge-restart-ends-finality-delay.md).
- **Symptom:** The sending relay stopped for 7.5 s. The bridge finalized its own copies 6.9 s after its relay last had missing blocks, and the relays split.
- **Cause:** The 10 s counted from the last status with a transfer, and a waiting bridge examines one only every 5 s.
- **Fix:** They count from the first status without it.
- **Cost:** Finality follows a transfer up to 5 s later.
- **Test:** `test_finality_waits_through_an_interruption_of_a_transfer`
