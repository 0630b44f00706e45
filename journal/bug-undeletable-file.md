# One undeletable file stopped pruning and start-up

- **Found by:** A review of storage, by reading.
- **Symptom:** If one pruned file could not be deleted, no later file was, every undo failed, and the node did not start again.
- **Cause:** Garbage collection and start-up ended at the first error, and each retry began with the same file.
- **Fix:** `GarbageFiles` keeps the failed removals and retries them after all other garbage. An undo cancels those of the blocks that may be saved again.
- **Cost:** About 80 bytes of memory per such file. Prunes and rejections still get 503 while one remains.
- **Test:** `test_undeletable_file.py`
