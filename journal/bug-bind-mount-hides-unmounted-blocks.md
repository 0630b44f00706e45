# Under systemd, a node started without the file system of its blocks

- **Found by:** An independent test of the package and the operator's procedures.
- **Symptom:** With `ReadWritePaths` naming an unmounted mount point, the node started and confirmed a block, which the next mount hid.
- **Cause:** systemd bind-mounts that path onto itself, so the directory looked like the right file system after a wipe.
- **Fix:** A missing `blocks/owner` counts as a wipe only if the index is missing too.
- **Cost:** To keep the index beside an emptied file system, the operator deletes `blocks-mount`.
- **Test:** `test_start_is_refused_while_the_block_directory_is_unmounted`
