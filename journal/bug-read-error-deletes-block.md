# One failed read at start-up deleted a block

- **Found by:** An independent test of storage.
- **Symptom:** One `EIO` during an index rebuild deleted an intact block file, and the tip fell from
  5 to 1.
- **Cause:** `BlockFileReader` reported every failed read as damage, and start-up removes damaged
  unindexed and `.incoming` files.
- **Fix:** Only failed checks count as damage at start-up. After a read error it tries once more,
  and then fails with the file's name. Skipping the file would answer 404 for a held block and let a
  producer sign that height again. The chain ID is also checked before a file is removed for its
  height.
- **Cost:** A permanently unreadable file that the index lacks stops the node until the operator
  moves it.
- **Test:** `test_read_error_at_start_up_deletes_no_block`
