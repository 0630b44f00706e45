# A node far behind a delayed backlog is ready (open)

**Found by** an independent test of synchronisation.

**Symptom.** The disk rate limits a running node to 18 blocks per second of a peer's chain of 1,300. It alternates between unready and ready, and answers 404
more than 1,000 heights behind. Version 0.4.0 does the same.

**Probable cause.** Delayed blocks count for no target height, which leaves the case to `ChainMonitor`. That accepts a moving own tip as keeping up with a peer's
unverified tip that stays, and discards a check during which the own tip has moved.

**No fix yet.** None was attempted. The first rule keeps a false tip from making a node unready, so a fix needs other evidence of the backlog.

**Test.** `test_node_behind_a_delayed_backlog_is_not_ready`, expected to fail.
