# A NUL byte ended a JSON body

**Found.** A report of an independent test of the API, then reproduced. A prune whose body continued after a NUL byte
got 200, and deleted blocks.

**Cause.** The JSON library takes a NUL byte for the end of its input.

**Fix.** The one function that reads JSON bodies refuses that byte, which valid JSON never contains.

**Cost.** One more pass over a body of at most 12 MiB.

**Test.** `test_json_followed_by_a_nul_byte_is_refused` in `tests/system/test_repeated_requests.py`.
