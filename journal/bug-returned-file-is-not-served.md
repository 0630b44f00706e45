# A file that was missing at start-up was never read again

- **Found by:** An independent test of storage.
- **Symptom:** After the operator moved the file back, peers still did not get the block.
- **Cause:** Only a failed read scheduled a recheck.
- **Fix:** The first maintenance interval schedules one for every damaged block.
- **Cost:** A failed open for each missing file, at intervals of up to 64 s.
- **Test:** `test_only_holder_serves_a_file_that_was_missing_at_start_up`
