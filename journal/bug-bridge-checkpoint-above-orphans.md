# A checkpoint above held orphans stopped the bridge's publication

- **Found by:** an independent test of the clients.
- **Symptom:** The bridge set no head, and retried a publication on an undelivered parent.
- **Cause:** Its finality depth reached a held ancestor of the checkpoint, which the relay cannot finalize. The bridge
  took that 409 for a refusal of the head.
- **Fix:** After such a 409, it reports the head alone.
- **Cost:** One more request for each update until the finalized block reaches the checkpoint.
- **Test:** `test_publisher_builds_on_a_checkpoint_above_held_orphans`.
