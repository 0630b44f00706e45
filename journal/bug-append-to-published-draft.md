# A repeated publish request signed a second block

**Found.** An independent test of the clients published with `draft=ID`, appended to the draft and repeated
the publish request. The node signed two blocks at one height.

**Cause.** The request names the draft instead of its contents, and the draft still accepted appends.

**Fix.** `DraftSeals` seals a draft atomically with the read of its transactions. An append that would extend
it gets 409, and a repeated append still succeeds. A 4xx status removes that request's seal; a 5xx status does
not, because peers may have the block. The C++ interface publishes complete blocks, so it needs no seal.

**Cost.** A competitor that extends a published draft must pass its further transactions in the body.

**Test.** The first three tests in `tests/system/test_repeated_requests.py`.
