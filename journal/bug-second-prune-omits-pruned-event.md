# A second prune to the same height was not reported

**Found.** A reading of the code by an independent test, then reproduced. After a prune, its undo, a new block
and the same prune, a stalled reader got no `pruned` event for the new block.

**Cause.** One run of deleted events can span several pages. The reader removed the repetitions by dropping a
`pruned` event with the previous one's `below_height`. The check for prunes that precede a replay also looked
at the start of a run instead of its end.

**Fix.** The reader merges the pages of a run, and reports it at the next event or the end of the log. It
omits a run only if all of it precedes the replay.

**Cost.** One index query for each run that may precede the replay.

**Test.** `StalledReaderLearnsOfASecondPruneToTheSameHeight` in `tests/runtime/relay_test.cpp`, and
`test_prune_after_an_undo_is_reported_to_a_replay` in `tests/system/test_pruned_events.py`.
