# Saves needed sixteen free inodes

- **Found by:** An independent test of file system faults.
- **Symptom:** After inode exhaustion, pruning eight blocks did not restart the saves.
- **Cause:** A partial batch of `.incoming` files was not used, but kept the freed inodes.
- **Fix:** A partial batch is used.
- **Cost:** None.
- **Test:** `test_one_free_inode_is_enough_for_a_save`
