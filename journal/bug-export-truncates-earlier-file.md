# A failed export destroyed the earlier file

**Found.** A reading of the code by an independent test, then reproduced. Under a file size limit, `get-block
--export` failed and left a part of the new block in place of the old one.

**Cause.** The command truncated the file before it wrote. It also did not sync the directory of a new file.

**Fix.** `--export` and `--output` write and sync a temporary file, rename it and sync the directory. They
keep the mode and a symbolic link. Pipes and devices are written directly.

**Cost.** The directory must be writable and have space for both files. Other hard links keep the old
contents.

**Test.** `test_failed_export_keeps_the_earlier_file` in `tests/system/test_client_faults.py`.
