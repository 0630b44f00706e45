# The Python client raised errors that were no RelayError

**Found.** A comparison of the documents found that `decode_transaction_list` raises `ValueError`. A mock with
malformed responses also caused `KeyError`, `TypeError` and `JSONDecodeError`.

**Cause.** The client did not convert the errors of its parsers and argument checks.

**Fix.** They raise `MalformedDataError`, which is both a `RelayError` and a `ValueError`. An unreadable data
directory raises `RelayError`.

**Cost.** A caller that caught `PermissionError` for the data directory must catch `RelayError`.

**Test.** `test_malformed_response_is_a_relay_error` and `test_malformed_argument_is_a_relay_error` in
`tests/system/test_client_faults.py`.
