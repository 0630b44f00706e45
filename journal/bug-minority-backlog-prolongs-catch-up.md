# Two delayed headers of one peer kept a current node catching up

**Found by** an independent test of [the fix for delayed backlogs](bug-ready-during-delayed-backlog.md), which introduced it.

**Symptom.** An inbound faulty producer flooded height 1 and then published two blocks on the tip. The node was unready in 40 of 40 samples,
and rejecting the first block got 404, because it was not held.

**Cause.** `find_delayed_backlog` counted delayed descendants of the tip with any holder. The lower blocks used the whole disk rate, so the two never arrived.

**Rejected design.** Ignoring a producer that has a delayed block at or below the tip's height: by reading, a flood at the next height has the same effect.

**Fix.** That rule is removed. Only blocks that most configured or outbound peers hold count.

**Cost.** A node behind a correct backlog that only a minority or inbound peers hold is intermittently ready, as in 0.4.0.

**Tests.** `test_delayed_headers_of_an_inbound_peer_are_no_catch_up` and `DelayedBacklogOfAMinorityIsNoCatchUp`.
