# `get-block --output` failed on a file with an unmapped owner

- **Found by:** an independent test of [an earlier fix](bug-output-replaces-descriptor.md), which caused it.
- **Symptom:** In a user namespace, the command exited with status 1 instead of replacing a writable file.
- **Cause:** `replace_durable_file` tolerated only `EPERM` from `fchown`, which returns `EINVAL` for an unmapped ID.
- **Fix:** It ignores the result of `fchown`.
- **Cost:** Such a file gets the caller's user and group.
- **Test:** `test_output_replaces_a_file_with_an_unmapped_group`.
