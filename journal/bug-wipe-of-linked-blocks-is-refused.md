# A wipe that removed the blocks link was refused

- **Found by:** An independent test of storage.
- **Symptom:** After `rm -rf blocks index.sqlite*`, the start failed with "mount it".
- **Cause:** `blocks-mount` outlived the link and the index.
- **Fix:** Start-up removes it if both are absent.
- **Cost:** Up to three path lookups at start-up.
- **Test:** `test_wipe_may_remove_a_link_to_another_file_system`
