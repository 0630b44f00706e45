# A publish call failed at the limit of threads

**Found by** an independent test of resource limits: with one spare thread, publishing 4 MB got 500.

**Cause.** An upload of 1 MiB or more starts a thread that hashes it, and one of 8 MiB another that takes its page faults.
Both only save time, but the failure to start one ended the request.

**Fix.** The request's own thread then does the work. **Cost.** None below the limit.

**Test.** `test_publish_needs_no_further_thread`.
