# One read error stops the only holder from serving a block

- **Found by:** Reading the code, and an independent test of the core.
- **Symptom:** After one failed read or `open`, peers never get the block until the holder restarts.
- **Cause:** Only a new save clears the damage mark, and no peer has the block.
- **Fix:** Open. The node must read a marked block again, and clear the mark if it is intact.
- **Cost:** None yet.
- **Test:** `test_only_holder_serves_a_block_again_after_a_transient_error`, expected to fail
