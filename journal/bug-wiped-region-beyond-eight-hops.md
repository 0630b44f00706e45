# A node behind eight wiped nodes is ready early (open)

**Found by** a review of the readiness rules, and reproduced on a line of ten processes: the last one answers 404 for a
block that the first wiped node is still fetching.

**Cause.** `sync_depth` counts the hops within which all nodes are synchronised, and 8 also means ready. Nine hops from
the data, a wiped region looks like a new network.

**No fix yet.** A node that is ready after a bounded number of round trips in a new network cannot have heard from farther
nodes. A larger count only moves the limit, and version 0.4.0 bans a peer that sends one. Termination detection has no such
limit, but needs a new wire version. The early readiness no longer spreads back at once, because
[one ready peer does not suffice](bug-false-sync-depth.md).

**Test.** `test_node_behind_eight_wiped_nodes_does_not_deny_a_block`, expected to fail.
