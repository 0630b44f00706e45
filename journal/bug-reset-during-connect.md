# A stopping node crashed the Python client

**Found.** An independent test of the clients killed and stopped relays under example ledgers, two of which
exited with `AttributeError`.

**Cause.** The client ignores a reset during an upload, to read the node's refusal. That also hid a reset of
`connect`, after which there is no socket.

**Fix.** The client connects before it starts to ignore resets.

**Cost.** None.

**Test.** `test_reset_during_connect_is_an_unavailable_error` in `tests/system/test_client_faults.py`.
