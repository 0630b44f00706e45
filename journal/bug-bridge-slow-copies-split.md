# Bridges finalize different copies of a backlog on a slow link (open)

**Found by** an independent test of the bridge.

**Symptom.** Two publishers started on 150 blocks of 500 kB, with a 10 Mbit/s link. Each finalized its own copies, in both runs. One run at 50 Mbit/s did not split.

**Cause.** `FinalityTracker` waits 10 s, and then considers only the delivered copies at the head's height.

**Attempts.** That delay was the first, and removed the split for faster transfers. Waiting while any other copy is held would
stop finality beside a stale one. Waiting while the relay has missing blocks is untried.

**Test.** `test_finality_waits_for_copies_that_arrive_slowly` is expected to fail.
