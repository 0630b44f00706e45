# A restart of the engine lost the peers that the API had added

**Found by** code review, and reproduced by failing all allocations of a relay's threads for 1 s.

**Cause.** `restart_engine` copied the peers from the old engine, which needs an allocation, and destroyed the engine even if that failed.

**Fix.** Each change of the peers makes that copy before it is confirmed, so a restart needs none.

**Cost.** Each addition or removal of a peer copies the list of at most 64 configured peers.

**Test.** `RelaysContinueAfterAllAllocationsOfTheirThreadsHaveFailed`.
