# A node started on an unmounted block directory

- **Found by:** Reading the code.
- **Symptom:** The node started without its blocks and saved to the underlying directory, which a
  later mount hid.
- **Cause:** An empty mount point looked like a directory whose files were deleted.
- **Fix:** The data directory records the mount point. A start is refused if that has changed and
  `blocks/` lacks its `owner` file, so wiping, moving or copying the blocks works.
- **Cost:** Abandoning the file system needs the deletion of `blocks-mount`. The protection begins
  with the first start on the mounted directory.
- **Test:** `test_start_is_refused_while_the_block_directory_is_unmounted`
