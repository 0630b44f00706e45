# Repeating a draft's creation used up the eight drafts

**Found.** A reading of the code by an independent test, then reproduced. The client calls every request safe
to repeat, but after eight lost responses every creation got 409 for up to 120 s.

**Cause.** Each creation made a draft, and the client cannot delete one whose ID it never received.

**Fix.** At the limit, a creation replaces the oldest draft that has no append and that a later creation with
the same height and keys has superseded. Returning the existing draft instead would merge the drafts of a
ledger that creates two for one height, and an idempotency key would not help existing clients.

**Cost.** At the limit, a ledger that keeps two empty drafts for one height can lose the older one, and gets
404 for it.

**Test.** `test_repeated_creation_does_not_exhaust_the_drafts` in `tests/system/test_repeated_requests.py`.
