# A malformed RPC response ended the bridge

- **Found by:** A search for other instances of the Python client's unconverted exceptions.
- **Symptom:** Against a mock, a body that is not UTF-8 or is nested too deeply, or an impossible length, raised a built-in exception. The bridge retries only `RpcError`.
- **Cause:** Of the errors of reading and parsing a body, only `JSONDecodeError` was converted.
- **Fix:** All of them close the connection and raise `RpcError`. This costs nothing.
- **Test:** `test_malformed_response_of_a_native_node_is_an_rpc_error`
