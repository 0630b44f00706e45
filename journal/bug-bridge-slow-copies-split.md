# Bridges finalized different copies of a backlog on a slow link

**Closed by [the bridge that finalizes no block](compact-bridge.md).** The rest of this page describes the bridge of 0.5.0.

**Found by** an independent test of the bridge.

**Symptom.** Two publishers started on 150 blocks of 500 kB, with a 10 Mbit/s link. Each finalized its own copies, in both runs. One run at 50 Mbit/s did not split.

**Cause.** `FinalityTracker` waited a fixed 10 s, and then considered only the delivered copies at the head's height.

**Fix.** A head's delay is 300 s while the relay has missing blocks or is unready. A new side block up to the head's height
restarts it, once for each height and producer key, so it lasts as long as the transfer makes progress. Both signals are
needed: on a slow link no block may complete for 10 s, and the missing count can be 0 in the middle of a transfer.
With two publishers of 10 blocks of 100 kB, one of them limited to 0.25 Mbit/s, the relays split in 2 of 4 runs without the fix
and in none of 4 with it. In two of those, the slower relay waited and then changed chains.

**Cost.** With several producer keys, finality and retention lag by 300 s during a catch-up, without peers, or beside a block
that no peer supplies. A faulty producer can add one delay for each height. An update lists the side blocks while a head waits:
with 3,000 of them, a publication took about four times as long on a loaded host.

**Open until the bridge stopped reporting finality.** The wait does not cover [a slow link between other relays](bug-bridge-distant-copies-split.md). Also, one bridge can finalize while the other still fetches. If the second then publishes a new block on its own chain, it
compares the IDs at that height, and half of the time finalizes the other chain.

**Other options.** Waiting while any other copy is held, or without a timeout, would let one stale or withheld block stop finality.
For the open case, two designs were considered, not built. Suspending publication during a transfer would let a faulty producer
stop it. Comparing the IDs at the fork would give the same result at every height, but changes how all bridges choose the head.

**Tests.** `test_finality_waits_for_copies_that_arrive_slowly`, `test_finality_waits_for_a_transfer_until_its_timeout`.
`test_bridge_that_compares_copies_later_finalizes_the_same_chain` is expected to fail.
