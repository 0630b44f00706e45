# An empty addresses.json ended follow_events

**Found.** A reading of the code by an independent test, then reproduced. An empty file, which a power loss
can leave, raised `JSONDecodeError`.

**Cause.** The client treated only an absent file as a stopped node.

**Fix.** An incomplete file raises `RelayUnavailableError`, so `follow_events` waits for the start that
rewrites it. The commands report an empty file as a stopped node. The node still does not sync the file: after
a power loss, even its complete contents are stale.

**Cost.** None.

**Test.** `test_empty_address_file_means_that_no_node_is_running` in `tests/system/test_client_faults.py`.
