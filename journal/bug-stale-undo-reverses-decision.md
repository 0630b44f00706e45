# An old or foreign undo file reversed a decision

- **Found by:** An independent test of storage.
- **Symptom:** A rejected or pruned block returned after an index restore, although the decision had
  been repeated since its undo, or after another node's `blocks/` was copied in. This was a
  regression of the undo files.
- **Cause:** Start-up repeated every file that was newer than the index. No file named its node, and
  no decision changed one.
- **First fix:** The name contains a hash of `node.key`. The index lists the expected files, and a prune
  or rejection updates the list in its own transaction. The latest file is renamed instead of
  removed, so its sequence number is not reused.
- **Second fix:** Version 0.4.0 does not update the files, so its decisions during a downgrade were still
  reversed. [Generations](bug-index-from-before-wipe.md) replaced the log, and undo a decision only for
  an existing block file. The name still contains the hash.
- **Test:** `test_repeated_decision_supersedes_its_undo`,
  `test_undo_files_of_another_node_have_no_effect`,
  `test_decision_during_a_downgrade_supersedes_an_undo`
