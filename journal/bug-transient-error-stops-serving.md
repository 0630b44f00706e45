# One read error stopped the only holder from serving a block

- **Found by:** Reading the code, and an independent test of the core.
- **Symptom:** After one `EIO`, peers never got the block until the holder restarted.
- **Cause:** Only a new save cleared the damage mark, and no peer had the block.
- **Fix:** `BlockReader` reads a marked block again, one at a time, and clears the mark if it is
  intact.
- **Cost:** A permanently damaged block that no peer supplies is read every 64 s.
- **Test:** `test_only_holder_serves_a_block_again_after_a_transient_error`
