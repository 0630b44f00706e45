# An embedded relay reported an invalid upload limit as a failed check

- **Found by:** Reading the code.
- **Symptom:** `Relay` with `max_upload_mbps` of 0, a negative value or NaN threw `std::logic_error` ("check failed: max_rate > 0"), not `InputError`.
- **Cause:** Only the daemon's option parser checked the value.
- **Fix:** `create_node_transport` throws `InputError` with the field's name and value.
- **Cost:** None. Every value that started a relay still does.
- **Test:** `InvalidUploadLimitThrowsInputError`
