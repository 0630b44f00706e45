# Root's commands stopped the service

**Found by** an independent test of the package.

**Symptom.** Error messages advised `blockrelay run` or `init`. Run as root, these created a `blocks/` or a token that the service could not open. Root's plain `cp` of an index did the same, and no message named the remedy.

**Cause.** Both commands ignored the data directory's owner.

**Fix.** Started by root, they switch to the directory's user and group, unless `node.key` belongs to root. The error for another user's key, token, index or `blocks/` gives the `chown` command. The cost: a node that a user initialized and root then ran needs that command once, and loses root's privileges.

**Test.** `test_directory_owner.py`.
