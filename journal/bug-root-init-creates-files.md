# Root's `init` still created files in a service's node

- **Found by:** an independent test of [an earlier fix](bug-switch-to-directory-owner.md), which reintroduced it.
- **Symptom:** If `config.toml` or all four secrets were missing, `init` created them as root.
- **Cause:** `check_use_by_root` examined only the secrets.
- **Fix:** It also covers a missing `config.toml`, and the index's owner.
- **Cost:** Root's `init` fails in these two cases; the node's user must run it.
- **Test:** `test_init_by_root_creates_no_file_of_root`.
