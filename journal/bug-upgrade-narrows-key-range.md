# An upgrade reverts an extension that got 503

**Closed by [the commit log](storage-5.md#the-commit-log).** The rest of this page describes format 4.

- **Found by:** An independent test of upgrades, as a regression of the fix for revocations in a restored index.
- **Symptom:** On a full disk, version 0.4.0 extends a key's range and answers "the producer set applies, but its limits would not survive a wipe; set it again". The request is not repeated. After the upgrade, the key has its former range, and the node refuses its blocks.
- **Cause:** An index without the digest of `producer-limits` counts as restored, so the file restricts it.
- **Why no fix is possible:** The files are the same as after a confirmed limit and a restore of an earlier index: a wide range in the index, and a narrow one in the file. Trusting the index would readmit a leaked key, which is worse.
- **Workaround:** Set the producers again. The changelog has that upgrade step.
- **Test:** `test_upgrade_keeps_an_extension_that_the_limits_file_lacks` (expected to fail).
