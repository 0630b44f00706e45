# A response that ended inside its headers was an empty block

**Found.** An independent test of the clients closed a proxied response after each number of bytes.
`get_block_transactions` returned `[]`, and the example ledger finalized the block without executing it.

**Cause.** Python's `http.client` takes the end of the connection for the end of the headers, and a response
without `Content-Length` for one whose body ends with the connection.

**Fix.** Every line of the status, the headers and the chunk framing must end with a line feed, and a body
must have a length or chunks. Anything else raises `RelayUnavailableError`. The C++ client did not have the
bug: Beast reports a partial message, and `get-block` compares the list's size with the header's.

**Cost.** A proxy that removes `Content-Length` without using chunks no longer works.

**Test.** `test_every_truncation_of_a_response_is_an_unavailable_error`,
`test_transaction_list_needs_a_length_or_chunks` and `test_get_block_command_fails_on_a_truncated_response` in
`tests/system/test_client_faults.py`.
