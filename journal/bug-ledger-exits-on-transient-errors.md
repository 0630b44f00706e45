# The example ledger exited after status 500 or 401

**Found.** A reading of the code by an independent test, then reproduced. Replacing `api.token` ended the
ledger before the relay's restart, and status 500 ended `follow_events`.

**Cause.** The client classified only 421 and 503 as temporary, and each of the ledger's three loops had its
own list of errors to retry.

**Fix.** Every 5xx status raises `TemporaryApiError`. The loops share one list, which includes 401.

**Cost.** A ledger with a permanently wrong token logs warnings instead of exiting.

**Test.** `test_ledger_survives_the_replacement_of_the_token` in `tests/system/test_example_ledger.py`, and
`test_event_stream_continues_after_status_500` in `tests/system/test_client_faults.py`.
