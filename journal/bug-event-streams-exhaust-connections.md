# Unread event streams refused every new connection

**Found.** A reading of the code by an independent test, then reproduced. Once event streams filled the
connection table, every request with the same token got 503.

**Cause.** A stream has no timeout, and counted as a request in progress, which is never replaced.

**Fix.** If no connection is less privileged or idle, a new one replaces the stream whose last write is
oldest. Its reader can resume without a gap.

**Cost.** More readers than connections now replace one another instead of getting 503.

**Test.** `test_unread_streams_cannot_lock_the_ledger_out` in `tests/system/test_api_limits.py`.
