# A restored index readmitted a revoked key that was not configured

- **Found by:** An independent test of the package and the operator's procedures.
- **Symptom:** After an index restore, the node delivered a block of a key that the ledger had revoked.
- **Cause:** `producer-limits` listed only the keys of `config.toml`.
- **Fix:** It also lists each key of which the ledger removes or changes a range.
- **Cost:** One line per such key until it is admitted without limits, and a file write when the lines change.
- **Test:** `test_restored_index_keeps_a_later_limit_of_an_unconfigured_key`
