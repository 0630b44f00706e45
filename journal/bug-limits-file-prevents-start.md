# A large `producer-limits` prevented start-up

- **Found by:** An independent test of storage, as a regression of [recording unconfigured keys](bug-restored-index-readmits-unconfigured-key.md).
- **Symptom:** After the ledger had removed about 258,000 keys, the node did not start.
- **Cause:** The writer had no size limit, but the reader had the 16 MiB limit of hand-written files.
- **Fix:** The reader accepts any size. Dropping lines instead would lose revocations.
- **Cost:** The file still grows by 65 bytes per removed key, and is kept in memory. A byte order mark, which the node never writes, is now reported as a malformed key.
- **Test:** `test_producer_limits_may_exceed_16_mib`
