# is_ready answered for another node

**Found.** An independent test of the clients started a second node on the API port of a crashed one. The
crashed node's client reported it as live and ready.

**Cause.** Only paths under `/v1` checked `Blockrelay-Directory-Id`.

**Fix.** Every path checks it.

**Cost.** None.

**Test.** `test_health_of_another_node_is_not_reported` in `tests/system/test_client_faults.py`.
