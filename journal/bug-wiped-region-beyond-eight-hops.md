# A node behind eight wiped nodes was ready early

**Found by** a review of the readiness rules, and reproduced on a line of ten processes: the last one answered 404 for a
block that the first wiped node was still fetching.

**Cause.** `sync_depth` counts the hops within which all nodes are synchronised, and 8 also means ready. Nine hops from
the data, a wiped region looked like a new network.

**Rejected designs.** A larger count only moves the limit, and version 0.4.0 bans a peer that sends one. Flooding the missing
height loses the race if all nodes start together. Flooding the set of unsynchronised nodes costs each link one entry per node.

**Fix.** The nodes that are catching up run the echo algorithm with extinction (`CatchUpCoordinator`), and without a ready voter
the count stops at 7 until it terminates. Its state travels in a LogEntries message with `subscription_id` 0, which 0.4.0 ignores.
The echo only adds a condition, so a false status ends no start sooner than a false `sync_depth` can, and the same 80 s bound it.

**Cost.** A new network is ready after about three times its diameter in one-way delays, and at least eight. Each change of a status
sends two small messages on its link. A false claim to be catching up now also delays nodes beyond eight hops that have no ready voter.
Nodes of version 0.4.0 still count eight hops.

**Tests.** `test_node_behind_eight_wiped_nodes_does_not_deny_a_block`, the three `LongLineOf` tests and `FalseEchoDelaysAStartByAtMost80Seconds`.
