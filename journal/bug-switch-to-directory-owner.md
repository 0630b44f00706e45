# Root's switch to the directory's owner was unsafe, and broke root's own nodes

- **Found by:** an independent test of the first version of [an earlier fix](bug-root-commands-break-service.md). No
  release had it.
- **Symptom:** The node could keep group root. The advised `chown -RH` followed a link that the node's user controls.
  Root's own node failed in another user's volume.
- **Cause:** `init` and `run` took the user and group of the data directory, which need not be those of the node.
- **Fix:** They no longer switch, but refuse to create files in another user's node. The error names both users, and no
  command.
- **Cost:** The operator must repeat the command as that user.
- **Test:** `test_root_creates_no_file_in_the_node_of_another_user` and
  `test_node_of_root_runs_in_the_directory_of_another_user`.
