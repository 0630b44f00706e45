# A block waited for a mostly unused part that had yielded at a relay

**Found by** an independent test of [the yielding of parts](bug-fetch-waits-for-draft.md), which caused it.

**Symptom.** Behind a 50 Mbit/s relay that served a catch-up, a block with 4.8 MB of a 24 MB draft took 6.4 s, against 1.8 s without a draft.

**Cause.** The producer assumed that the part had arrived, and the receiver waited for a delta's parts whatever their size.

**Fix.** If those parts have more than twice the block's bytes, a node neither waits for them nor promotes them, and the block is fetched.
It now takes 1.5 s. Comparing transaction counts instead failed for a part with larger transactions.

**Cost.** Such a block is also fetched when its parts have nearly arrived. Below that factor, the wait remains.

**Test.** `BlockDoesNotWaitForAnUnusedPartThatHasYieldedAtARelay`: 335 ms in virtual time, 971 ms without the fix and 589 ms without a draft.
