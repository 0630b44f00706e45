# Bridges finalize different copies if the slow link is between other relays

- **Found by:** An independent test of [the wait for copies in transit](bug-bridge-slow-copies-split.md).
- **Symptom:** Two publishers started on one backlog, with a plain relay and a 0.25 Mbit/s link between them. Each finalized its own copies. A bridge behind the waiting one also finalized too early.
- **Cause:** A relay counts only the blocks that a direct peer holds. Until its neighbour completes a block, the bridge sees an idle network.
- **Attempts:** A fixed delay, and then that wait. Any finite delay has this case, because the bridge's inputs are the same as without a second publisher. Always waiting 300 s would narrow it, and would delay every network's finality and retention by that time; it was not built.
- **Fix:** The [C++ bridge](compact-bridge.md) reports no finality, and rebuilds pruned copies.
- **Test:** `test_block_crosses_relays_that_pruned_different_copies`
