# A connection with blocked output ended after three minutes instead of one

**Found.** An independent test of the clients read nothing of an 8 MB response, and kept its connection for
185 s.

**Cause.** `SO_SNDTIMEO` applies to each call, and a call that has queued any bytes returns their count at its
timeout. Two such calls preceded the failing one.

**Fix.** Each call ends after 1 s, and is repeated until 60 s have passed without progress.

**Cost.** A blocked connection's thread wakes once per second. The test takes a minute.

**Test.** `test_connection_ends_after_one_minute_of_blocked_output` in `tests/system/test_api_limits.py`.
