# A restart of the only holder ended a start

**Found by** extending the test of a line of wiped nodes: when the producer restarted, the last node answered 404.

**Cause.** The node forgets a missing block with its last holder. Later than 10 s after its start, it then had all blocks of its remaining peers at once.

**Fix.** Such blocks count as missing until 10 s after the last data, like those that a connected peer withholds.

**Cost.** A start whose only holder leaves permanently lasts up to 10 s longer.

**Tests.** `RestartOfTheOnlyHolderEndsNoCatchUp` and `test_node_behind_eight_wiped_nodes_does_not_deny_a_block`.
