# A bridge's start-up wait ended while copies arrived, because its node had synchronised

**Found by** an independent test of the bridge. The fix in `bug-bridge-wait-never-ends.md` caused it.

**Symptom.** A bridge started 3 blocks ahead of a wiped relay, and its node then got 60 more. A peer supplied one copy per
second, but after 20 s the bridge published 47 second copies and finalized them.

**Cause.** Only a backlog below its minimum restarted the timeout. The backlog measures two things, the relay's progress
and the node's, so the node's hid the relay's.

**Fix.** A backlog that is unsafe to duplicate needs more than that timeout: either no copy has arrived for 20 s, or the
relay keeps up with the node. It keeps up if it has every block that the node had at a sample 10 s earlier, and the backlog
has not grown since. That identifies another publisher's copies of new blocks. The wait never ends earlier than before.

**Cost.** If another bridge publishes and the backlog stays above `--finality-depth`, the wait lasts at least 30 s instead of 20 s.
While that bridge's copies are all over 10 s late, the wait continues; it ends 20 s after the last one.

**Limits.** Existing copies that arrive at most 10 s behind a synchronising node look like those of new blocks. The bridge may
duplicate them, and then relies on the delay of finality, as for concurrent copies.

**Other options.** A restart at every copy while the backlog is unsafe would never end on a chain that gains more than
`--finality-depth` blocks during another bridge's delay. A restart only while the relay lacks a block older than 10 s would
miss blocks that the node gets just before the timeout.

**Tests.** `test_wait_lasts_while_copies_arrive_and_the_node_synchronises`, `test_wait_ends_with_a_long_backlog_of_a_growing_chain`.
