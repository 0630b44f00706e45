# A discarded save whose file could not be deleted failed every commit

- **Found by:** Reading the code.
- **Symptom:** `discard_block` threw if the removal failed. It precedes each commit's events, and each retry repeats it, so no other block could become held.
- **Cause:** `discard_block` and `append_events` removed files without `GarbageFiles`.
- **Fix:** They keep a failed removal, and retry it after each commit and each garbage collection. A new write of the block cancels it.
- **Cost:** One `unlink` per such file and commit. Prunes and rejections get 503 while one remains. A start treats it as an interrupted save.
- **Test:** `FailedDiscardIsRetriedUntilTheBlockIsWrittenAgain`
