# Bounded side blocks, and readiness that can fail

## Problem

In 0.2.0 one producer could make every node store any amount of orphans and competitors, and a node
that could not deliver still answered 200 on `/readyz`. A limit must not break promise 4 for correct
producers, nor need a ledger that names its head.

## The limit

This limit stalled honest chains, and [a rate](disk-rate.md) replaced it.

Each rejected rule fails on the case beside it. These were found by reasoning, and each case is now a
test of the chosen rule.

| Rule | Why it fails |
| --- | --- |
| One limit for all producers | A faulty producer uses it up, and correct forks are delayed. |
| A constant per producer | A node that never prunes keeps every lost fork. At 1% forks, that is 460 MB per day over all producers. |
| Count everything above the ledger's head | A node catching up, or a ledger that rarely sets its head, stalls. |
| No exception | A producer at its limit signs two children of the tip. Each node takes the first, and half of them can never follow the winner. |
| No limit for a block with a child by another producer | Two faulty producers store 512 MiB for each empty child. |

Chosen: a constant plus a quarter of the producer's main chain, doubled under another producer's
child. Two faulty producers can still use up the doubled limit and then equivocate. The affected nodes
then warn, and recover when the ledger rejects or prunes the side blocks. A branch that is the tip is
not limited either, until the ledger rejects it or moves its head.

Delayed blocks hold a peer's log credit, exactly as 520 lost files did in 0.2.0, where a new peer got 1
of 5 intact blocks. One mechanism serves both: when blocked entries use all credit, all but the lowest
16 are skipped, the saved cursor stays before them, and the log is read again 30 s later. A holder also
omits the headers of blocks that it knows to be damaged, so they cost no download timeout.

## Readiness

| Rule | Why it fails |
| --- | --- |
| Not ready while a held block is above the tip | One orphan at height 2^62 makes the whole network unready. |
| Not ready if any peer claims a higher tip | One liar suffices. |
| A majority of all peers | Inbound links are free. |
| Not ready only if no peer's tip is delivered | Two nodes with the same wrong checkpoint keep each other ready. |

Chosen: a majority of the peers' tips, where an unverified tip counts only from a peer that the node
chose. The tip rides in a flag of LogEntries, so a block still costs 47 bytes per link.

A first test of the gap rule on processes seemed to fail, because the node stayed ready. It had no gap:
the peer had pruned the empty block, but its retained stream still supplied it.
