# A block file that could not be opened was never replaced

- **Found by:** Independent tests of storage; the failed start by reading the code.
- **Symptom:** Reads got 503 and a downstream node never got the block. If another file was missing,
  the start failed.
- **Cause:** Only a failed read counted as damage, not a failed `open`.
- **Fix:** Both do, unless the process lacks descriptors or memory. At start-up, such a file counts
  as present.
- **Cost:** None.
- **Test:** `test_file_that_cannot_be_opened_is_fetched_again`,
  `test_lack_of_descriptors_is_not_reported_as_damage`
