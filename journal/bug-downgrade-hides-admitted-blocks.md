# After a downgrade, a restored index hid the blocks of a newly admitted key

- **Found by:** An independent test of [the producer check at start-up](bug-revoked-file-adopted.md), which caused it.
- **Symptom:** Version 0.4.0 admitted a key and held its blocks. An earlier index was restored, and the node upgraded. Those blocks got 404.
- **Cause:** Version 0.4.0 does not begin generations, so the restored index counted as current.
- **Fix:** Each generation creates the empty file `blocks/f.incoming`, which the start of every version removes. Without it, start-up applies no producer set.
- **Options not taken:** A list of the pending saves in the revocation's commit misses saves that begin during that commit. A mark of a clean shutdown does not cover snapshots.
- **Cost:** One inode.
- **Test:** `test_index_from_before_an_admission_by_the_previous_release_loses_no_block`.
