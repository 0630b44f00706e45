# A copy of a data directory pruned the original's blocks

**Closed by [the commit log](storage-5.md#the-commit-log).** The rest of this page describes format 4.

- **Found by:** An independent test of the operator's procedures.
- **Symptom:** With `blocks/` as a link, the documented `cp -a` backup had no blocks, and a node on
  the copy deleted the original's files.
- **Cause:** Only the data directory was locked, and nothing tied `blocks/` to it.
- **Fix:** `blocks/` is locked too. A linked or mounted one names its data directory, and another is
  refused while the named one still leads to it, so restores and moves work. The documented backup
  uses `cp -aL`.
- **Cost:** After a migration by `cp -a`, the old data directory or `blocks/owner` must be deleted.
- **Open:** Until the original has started with the link, there is no `blocks/owner`, and the first
  directory to start takes it. The copy has the same contents, so nothing distinguishes it. Refusing
  both would stop every upgrade with linked blocks.
  `test_copy_that_starts_first_cannot_take_the_linked_blocks` is expected to fail.
- **Test:** `test_copy_cannot_use_the_linked_blocks_of_its_original`
