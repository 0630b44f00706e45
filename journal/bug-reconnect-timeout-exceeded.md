# follow_events exceeded reconnect_timeout_s by up to 45 s

**Found.** An independent test of the clients paused a node under a reader with a short `reconnect_timeout_s`.

**Cause.** An attempt to connect had the stream's timeout of 45 s, and the deadline was checked only
afterwards.

**Fix.** Until the headers have arrived, the timeout is the remaining time, but at least 1 s.

**Cost.** None.

**Test.** `test_reconnect_timeout_also_limits_an_unanswered_attempt` in `tests/system/test_client_faults.py`.
