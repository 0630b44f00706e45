# A restored index erased a revocation

- **Found by:** An independent test of the operator's procedures.
- **Symptom:** A start with a restored index emptied `producer-limits`, and the revoked key's blocks
  were accepted.
- **Cause:** Start-up assumed that the index was newer than the file.
- **Fix:** The index records the digest of the file. If it does not know the file, its producer set
  is first reduced to the file's limits. Start-up never widens the set.
- **Cost:** One more commit when the limits change. A restore loses a later admission, like any later
  decision, and the file then lists that key as revoked until the ledger sets the producers again.
- **Test:** `test_restored_index_keeps_a_later_limit`;
  `test_admission_survives_a_restart_with_an_outdated_limits_file` covers the opposite order
