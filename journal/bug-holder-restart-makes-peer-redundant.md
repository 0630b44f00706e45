# A restart of the only current holder made an outdated node ready

**Found by** an independent test of synchronisation.

**Symptom.** A wiped node downloaded from a current holder and from an outdated node that was starting. When the holder restarted, the outdated node became ready and answered 404.

**Cause.** [The wait for a holder](bug-holder-restart-ends-catch-up.md) ran only while no block had a holder. The wiped node still fetched older blocks, so it forgot the
newer ones at once and reported that it was [redundant](bug-restart-beside-wiped-peer.md).

**Fix.** The wait starts unless a remaining peer holds all missing blocks, and only a rise of the target height ends it early.

**Cost.** A start during which such a holder leaves lasts up to 10 s longer.

**Test.** `test_loss_of_the_current_holder_does_not_make_a_wiped_peer_redundant`.

**The first fix was incomplete.** With `delay_s=1` the test failed 47 of 50 runs on 32 cores. The code had three gaps:

- The wait counted from the last data, so it had already expired if none had arrived. It now counts from the first connection at the earliest.
- The first 3 s were [exempt](bug-wiped-relay-restart-ends-start.md), because duplicate links close then. `ReadinessTracker` now keeps one wait per node ID.
  In those 3 s, reading that peer's log on a new link ends it. A link without any LogEntries, such as a refused one, starts none.
- Any rise of the target height ended the wait, even from an outdated peer that connected later. The target must now reach the lost peer's height
  (`test_outdated_peer_does_not_replace_a_lost_holder`).

The cost of 10 s now also applies if an awaited peer leaves or is evicted in the first 3 s.

**A regression of the fix.** An independent test found that the new bound of 80 s also ended the wait for the sole holder of
a longer download. That wait again lasts until 10 s after the last data (`LossOfTheHolderAfterALongDownloadEndsNoStart`).
