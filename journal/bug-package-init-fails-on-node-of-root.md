# A package upgrade failed on a node that root runs

**Found by** an independent test of the upgrade from 0.4.0.

**Symptom.** The package runs `init` as `blockrelay`. If root had been running that node, `init` exited with "cannot access
blocks: Permission denied", which would leave the package half-configured.

**Cause.** The [check of the files' owners](bug-root-commands-break-service.md) covered every file of `run` for `init` too,
although `node.key` is the only existing file that `init` opens.

**Fix.** `init` checks only `node.key`, so a token of root passes too. `run` still checks every file.

**Cost.** The service reports an inaccessible token, index or `blocks/` from `run` instead of the preceding `init`.

**Tests.** `test_init_of_a_package_upgrade_succeeds_on_a_node_that_root_runs`. `test_error_for_a_file_of_root_names_its_owner`
expected the error from `init`; it now expects the same error from `run`, and from `init` for `node.key`.
