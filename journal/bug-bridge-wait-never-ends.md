# A bridge's start-up wait lasted while another bridge published

**Found by** an independent test of the wait for a wiped relay's copies, which caused it.

**Symptom.** Beside orphans below its checkpoint, a miner's bridge published nothing in 40 s, while another bridge published its blocks late.

**Cause.** Each new copy restarted the 20 s timeout, also a copy of a block that was mined during the wait.

**Fix.** Only a new minimum of the backlog restarts it, so the initial backlog bounds the restarts.

**Cost.** Copies that arrive more slowly than new native blocks no longer extend the wait.

**Test.** `test_copies_of_new_blocks_do_not_prolong_the_wait`.
