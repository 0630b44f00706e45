# Rejecting a gap's latest waiting block ended its sponsorship at the next start

- **Found by:** an independent test of [an earlier fix](bug-restart-loses-older-gap.md), which caused it.
- **Symptom:** The correct producer's earlier block stayed undelivered, and its parent stayed delayed.
- **Cause:** The query selected each gap's latest block, and only then omitted rejected blocks, which dropped the whole
  gap.
- **Fix:** It omits them before it groups the blocks.
- **Cost:** One more index lookup for each waiting block at a start.
- **Test:** `test_sponsorship_survives_a_restart_after_a_rejection`.
