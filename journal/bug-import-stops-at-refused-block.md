# `import` stopped at the first block that the node refused

**Found.** A report of an independent test of the operator's tools, then reproduced. An archive that began with a
pruned block, or contained a rejected side block, could not fill a gap above it.

**Cause.** Any error response ended the command, although a refusal concerns one block.

**Fix.** After a 400, 409 or 410 the command names the block and goes on, and it exits with status 1 at the end.
Every other error, and a malformed file, still ends it at once.

**Cost.** An archive of another chain is uploaded whole, with one error for each block.

**Test.** `test_refused_blocks_do_not_prevent_the_import_of_later_ones` in `tests/system/test_import.py`.
