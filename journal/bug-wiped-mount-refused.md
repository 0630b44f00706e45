# A wiped, mounted block directory was refused as unmounted

- **Found by:** An independent test of storage, as a regression of [the bind mount fix](bug-bind-mount-hides-unmounted-blocks.md).
- **Symptom:** After a wipe, the first start was killed or found the block disk full. The next start was refused.
- **Cause:** The index is created before `blocks/owner`, and the earlier `blocks-mount` remained. That state means an unmounted disk.
- **Fix:** A start that accepts a wipe durably removes `blocks-mount` before it creates the index. Both files are written again before the first save.
- **Cost:** One deletion and one file write after a wipe.
- **Test:** `test_wiped_mount_is_accepted_after_a_start_on_a_full_disk`
