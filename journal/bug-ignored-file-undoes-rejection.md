# The ignored file of a revoked key made a restore undo a rejection

- **Found by:** An independent test of [the producer check at start-up](bug-revoked-file-adopted.md), which caused it.
- **Symptom:** Start-up ignored an uncommitted block of a revoked key, and the ledger rejected its parent. A restore of a later index backup undid the rejection, and the key's blocks became the tip.
- **Cause:** The file stayed, to be safe against data loss. A restored index protects every file, including its rejected ancestors.
- **Fix:** A current index removes the file, like that of a pruned or rejected block.
- **Cost:** A file that an operator copies into `blocks/` is removed too if the ledger's set excludes its key.
- **Test:** The last assertion of `test_uncommitted_block_of_a_revoked_key_is_not_held_at_start`.
