# Root's commands stopped the service

**Found by** an independent test of the package.

**Symptom.** Error messages advised `blockrelay run` or `init`. Run as root, these created a `blocks/` or a token that the
service could not open. Root's plain `cp` of an index did the same, and no message named the cause.

**Cause.** Both commands ignored the owner of the node's files.

**Fix.** They refuse to create files as root if a secret belongs to another user, unless root already owns the index.
The error for another user's key, token, index or `blocks/` names both users.

**Cost.** Root cannot make the first start of a node that another user initialized, or start one that this user has run.

**Test.** `test_directory_owner.py`.

## The first fix

Root switched to the directory's user and group, and the error gave a `chown -RH` command. An independent test of that fix
found that it kept group root, that the command followed a link which the node's user controls, and that it broke
root's own node in another user's volume in three ways.

A test of the second fix found that it overlooked a missing `config.toml`, and a node without any secret. The check now covers
that file, and the index's owner.
