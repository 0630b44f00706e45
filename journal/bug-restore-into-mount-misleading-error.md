# A restore into a mounted block directory got a misleading error

- **Found by:** An independent test of upgrades.
- **Symptom:** A backup of 0.4.0 replaced the index and the contents of a mounted `blocks/`, but not the whole data directory. The start advised mounting the mounted file system, or starting "without its blocks".
- **Cause:** That backup has no `blocks/owner`, and `blocks-mount` remained.
- **Fix:** The error names the missing file, and says that deleting `blocks-mount` keeps the present contents. The changelog has that step.
- **Why the start is still refused:** An unmounted directory with an old copy of the blocks looks the same [under systemd](bug-bind-mount-hides-unmounted-blocks.md). Starting there would confirm blocks that the next mount hides.
- **Test:** `test_refusal_of_a_backup_without_an_owner_file_names_the_remedy`
