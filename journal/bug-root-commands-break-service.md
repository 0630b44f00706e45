# Root's commands stopped the service

**Found by** an independent test of the package.

**Symptom.** Error messages advised `blockrelay run` or `init`. Run as root, these created a `blocks/` or a token that the
service could not open. Root's plain `cp` of an index did the same, and no message named the cause.

**Cause.** Both commands ignored the owner of the node's files.

**Fix.** They refuse to create files as root if a secret belongs to another user, unless root already owns the index.
The error for another user's key, token, index or `blocks/` names both users.

**Cost.** Root cannot make the first start of a node that another user initialized, or start one that this user has run.

**Test.** `test_directory_owner.py`.

**Failed attempts.** The first fix [switched to the directory's owner](bug-switch-to-directory-owner.md), and the second
[overlooked two cases](bug-root-init-creates-files.md).
