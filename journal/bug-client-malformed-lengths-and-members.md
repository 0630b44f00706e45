# Malformed lengths, members and event IDs raised errors other than `RelayError`

**Found by** an independent test of the Python client, with a faulty server. The node sends none of these responses.

**Symptom.** A huge or negative length raised `MemoryError`, `OverflowError` or `ValueError`, deeply nested JSON
`RecursionError`, `"warnings": null` `TypeError`, and an event ID with a control character `ValueError` at the reconnection.

**Cause.** `http.client` trusts declared lengths. The client's three lists of parse errors lacked `RecursionError`, and it
used some values of a response outside `convert_parse_errors`.

**Fix.** An impossible length raises `RelayUnavailableError`, like any incomplete body, also in an error response or an event
stream. The parsers share one list of errors. Warnings, pages of side blocks, and the values that a reconnection sends back
raise `MalformedDataError`.

**Cost.** A valid body that does not fit in memory also raises `RelayUnavailableError`, whose message names the `MemoryError`.

**Tests.** In `tests/system/test_client_faults.py`: `test_impossible_body_length_is_an_unavailable_error`,
`test_deeply_nested_json_is_a_relay_error`, `test_malformed_member_is_a_relay_error` and
`test_event_id_that_no_header_can_carry_is_a_relay_error`.
