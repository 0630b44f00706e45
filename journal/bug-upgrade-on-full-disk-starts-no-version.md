# After an upgrade on a full disk, neither version started

- **Found by:** An independent test of upgrades.
- **Symptom:** A node of format 2 with a checkpoint was upgraded with too little space. The conversion committed, every start then failed, and the old program refused the new format. Nothing could prune.
- **Cause:** The start records the confirmed checkpoint, and that write did not use `reserved-space`. A converted index has no preallocated log yet.
- **Fix:** It uses the reserve, like the change of the root that follows it. This costs nothing.
- **Test:** `test_upgrade_with_a_checkpoint_starts_on_a_full_disk`
