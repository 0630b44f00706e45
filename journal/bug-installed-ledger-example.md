# The installed manual's ledger example did not run

**Found by** an independent test of the package.

**Symptom.** `No module named ledger`.

**Cause.** clients.md set `PYTHONPATH` for a checkout.

**Fix.** It defaults to the package's directory, as in bridge.md.

**Cost.** In a checkout, the reader must first set `PYTHONPATH`.

**Test.** `test_packaged_ledger_is_found_as_documented`.
