# The last of two equal JSON keys was applied

**Found.** A reading of the code by an independent test, then reproduced. A prune with `below_height` 1 and 3
deleted the blocks below 3.

**Cause.** The reader refused a repetition only of the `producers` array.

**Fix.** Any repeated key of a body or an element gets 400, as a repeated query parameter does.

**Cost.** None.

**Test.** `test_repeated_json_key_is_refused` in `tests/system/test_repeated_requests.py`.
