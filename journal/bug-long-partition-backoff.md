# Small groups stayed apart after a long partition

- **Found by:** An independent test of networking.
- **Symptom:** Six nodes without a running seed, split 3:3 for 700 s, rejoined 605 s after the
  partition had healed.
- **Cause:** The back-off of an address doubled without a limit, and after 2.9 hours the other
  side's addresses were deleted.
- **Fix:** The back-off ends at five minutes, and failures never remove the last 24 addresses that
  were dialled successfully.
- **Cost:** A node with fewer than 8 peers dials each stopped node that it remembers for 3 s in
  every five minutes, and up to 24 of them indefinitely.
- **Test:** `LongPartitionTest`
