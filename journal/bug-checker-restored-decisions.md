# The record checker expected every decision of a restored index

- **Found by:** a recorded run, with violations right after an index restore.
- **Cause:** The model lacked the rule that such an index loses the prunes and rejections that would delete a block file.
- **Fix:** The model applies that rule to the files that the record lists before the start. Other decisions must still hold.
- **Cost:** A false violation remains possible if only files with damaged headers contradict a rejection.
- **Test:** `test_record_checker_keeps_the_decisions_that_no_block_file_contradicts`.
