# After a restart, 16 waiting blocks on one branch ended the sponsorship of another

- **Found by:** an independent test of [an earlier fix](bug-second-branch-ends-sponsorship.md), which was incomplete.
- **Symptom:** A correct producer's block on the other delayed branch was still undelivered after 35 s, instead of 8 s.
- **Cause:** The start loaded each producer's latest 16 waiting blocks, which can all share one gap.
- **Fix:** The query groups the blocks by their missing ancestor. In `GapFinder`, a waiting block replaces its parent's
  entry.
- **Cost:** The start runs a recursive query over all waiting blocks.
- **Test:** `HasTheLatestWaitingBlockOfEachProducerAndGap`.
