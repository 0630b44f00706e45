# A restore of the former node key deleted confirmed blocks

- **Found by:** An independent test of [the producer check at start-up](bug-revoked-file-adopted.md), which caused it.
- **Symptom:** A node admitted a producer under a new `node.key`. After a restore of an older index and the former key, start-up deleted the blocks of that producer.
- **Cause:** The former key's generation file was unchanged, so the index counted as current.
- **Fix:** That check was reverted before its release, which reopened the bug that it addressed.
- **Test:** `test_restore_of_the_former_node_key_and_index_loses_no_block`
