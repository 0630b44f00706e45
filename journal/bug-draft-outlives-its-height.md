# A draft accepted appends after the tip had passed it

**Found.** A comparison of the documents found two different lifetimes. A test then got 200 for an append
directly after the tip had passed the draft.

**Cause.** Only the periodic maintenance ended drafts. The further 3 s in the protocol's description apply to
the spread parts, not to the draft's ID.

**Fix.** Every lookup of a draft checks its height.

**Cost.** None.

**Test.** `test_draft_ends_as_soon_as_the_tip_passes_it` in `tests/system/test_repeated_requests.py`.
