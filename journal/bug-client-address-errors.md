# A malformed address raised an error other than `RelayError`

**Found by** an independent test of the package.

**Symptom.** A request to `a..b:1` raised `UnicodeError`, and one to a 20-digit port `OverflowError`.

**Cause.** `Endpoint` checked only that the port was decimal.

**Fix.** It raises `MalformedDataError` for an empty host, a port above 65535, and a host or path that cannot be encoded. It costs nothing.

**Test.** `test_client_addresses.py`.
