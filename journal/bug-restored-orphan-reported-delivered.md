# An import reported an orphan as delivered

**Found by** an independent test of the core.

**Symptom.** After the undo of its rejection, importing a block without a parent got `delivered` true.

**Cause.** The state came from the commit's events. A restored block has none, and the default was `delivered`.

**Fix.** The commit reads the entry of each block without a new `held` event, which costs one lookup. If that entry is not stored, the
save counts as discarded.

**Test.** `test_restored_orphan_is_not_reported_as_delivered`.
