# An index rebuild after a power loss deleted a held block

- **Found by:** Reading the code, and an independent test of the operator's procedures.
- **Symptom:** The last confirmed block was intact under its `.incoming` name. A start with a
  deleted or restored index removed it.
- **Cause:** Start-up renamed a complete `.incoming` file only if the index held its block.
- **Fix:** Every complete file is renamed, and then treated like any other block file.
- **Cost:** A save that a crash interrupts just before its rename may now be held after the restart.
- **Test:** `test_rebuilt_index_holds_a_block_whose_rename_was_reverted`
