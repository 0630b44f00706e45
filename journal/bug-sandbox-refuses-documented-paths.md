# The service could not use a linked `blocks/` or a shared socket

**Found by** an independent test of the package.

**Symptom.** Both documented set-ups failed with `Read-only file system`.

**Cause.** `ProtectSystem=strict` left only the data directory writable.

**Fix.** The unit has `ProtectSystem=full`, and operations.md lists the directories that remain unusable. The cost: elsewhere, only file permissions limit the service's writes.

**Test.** `test_unit_permits_writes_outside_the_data_directory` checks only the settings, because the tests run without systemd.
