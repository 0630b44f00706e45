# Creating the next draft ended the published one

**Found.** An independent test of the clients published with `draft=ID`, created the next height's draft and
repeated the publish request, which got 404.

**Cause.** A creation erased every used draft of a lower height, to keep its slot and its memory available.

**Fix.** Such a draft ends early only when a higher one needs its slot or its memory, and would otherwise get
409. The API's description now states that.

**Cost.** None: the node keeps the draft's parts for that long anyway.

**Test.** `test_published_draft_ends_only_when_the_next_needs_its_memory` in
`tests/system/test_draft_lifetime.py`.
