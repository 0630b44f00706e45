# A holder's restart ended a catch-up that began after the start

- **Found by:** An independent test of readiness. Version 0.4.0 has it too.
- **Symptom:** A running node was 180 blocks behind its sole holder, which restarted. The node answered 404 at once, and was ready for about 1 s.
- **Cause:** The wait for a lost peer applied only to a start. Without peers, no block is missing and every log counts as read.
- **Fix:** A later catch-up also waits for a lost peer that was more than one height ahead.
- **Cost:** It lasts until 10 s after the last data if that peer does not return.
- **Test:** `LossOfTheHolderEndsALaterCatchUpOnlyAfterTheTimeout`
