# A restart of the only current holder made an outdated node ready

**Found by** an independent test of synchronisation.

**Symptom.** A wiped node downloaded from a current holder and from an outdated node that was starting. When the holder restarted, the outdated node became ready and answered 404.

**Cause.** [The wait for a holder](bug-holder-restart-ends-catch-up.md) ran only while no block had a holder. The wiped node still fetched older blocks, so it forgot the
newer ones at once and reported that it was [redundant](bug-restart-beside-wiped-peer.md).

**Fix.** The wait starts unless a remaining peer holds all missing blocks, and only a rise of the target height ends it early.

**Cost.** A start during which such a holder leaves lasts up to 10 s longer.

**Test.** `test_loss_of_the_current_holder_does_not_make_a_wiped_peer_redundant`.

**Open.** With `delay_s=1` the test has failed once in six runs, so that case is expected to fail. The probable cause is the
[exemption of the first 3 s](bug-wiped-relay-restart-ends-start.md), in which a sole holder is recognised only after all logs have been read.

On 32 cores that case failed 47 of 50 runs, and the case with `delay_s=4` none.

**A regression of the fix.** An independent test found that the new bound of 80 s also ended the wait for the sole holder of
a longer download. That wait again lasts until 10 s after the last data (`LossOfTheHolderAfterALongDownloadEndsNoStart`).
