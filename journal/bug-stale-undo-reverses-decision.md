# An old or foreign undo file reversed a decision

- **Found by:** An independent test of storage.
- **Symptom:** A rejected or pruned block returned after an index restore, although the decision had
  been repeated since its undo, or after another node's `blocks/` was copied in. This was a
  regression of the undo files.
- **Cause:** Start-up repeated every file that was newer than the index. No file named its node, and
  no decision changed one.
- **Fix:** The name contains a hash of `node.key`. The index lists the expected files, and a prune
  or rejection updates the list in its own transaction. The latest file is renamed instead of
  removed, so its sequence number is not reused.
- **Cost:** After an undone prune, each later prune adds a rename and a directory sync. A crash
  between a commit and its rename leaves the old file until the next start. Still open: version
  0.4.0 does not update the files, and its decision looks like one from before the undo, so a
  downgrade must delete them.
- **Test:** `test_repeated_decision_supersedes_its_undo`,
  `test_undo_files_of_another_node_have_no_effect`; expected to fail:
  `test_decision_during_a_downgrade_supersedes_an_undo`
