# Every byte and every pause of a slow downlink

## Problem

On separate machines, the nodes with 50 Mbit/s decided t95. They received 1.3 to 1.5 times their need, and their line was idle for a sixth of the time.

Figures are simulated with modelled nodes, and times are mean t95 in ms. "Operators" is `scenarios/machines/operators.toml` on 64 nodes. Seeds below 100 also tuned.

## The account

A [trace](../experiments/downlink_rules/README.md) at 4f79836 classified each byte that such a node received until it had enough symbols. Cells are the
range of three or four blocks, in percent of the symbols that it used. Those are themselves 1.10 times the "needed bytes", because the manifest has more than 3.5 B per
transaction, and the code needs the erasures of its worst column.

| | 32 MB | 130 MB |
| --- | --- | --- |
| A symbol's headers | 5.6 to 6.3 | 5.3 to 5.5 |
| Descriptors, with their packets' headers | 4.2 to 5.2 | 3.2 to 3.4 |
| Duplicates | 5.4 to 13.4 | 0.6 to 3.9 |
| Surplus manifest | 2.8 to 9.3 | 0.8 to 1.2 |
| Surplus body, also of completed segments and for subscribers | 0.1 | 3.0 to 4.1 |
| Samples; announcements | 0.4; 0.2 | 0.8; 0.4 |
| Statuses, with headers | 0.5 | 1.0 |
| Acknowledgements and pings, with headers | 0.6 to 0.7 | 0.4 to 0.5 |
| Total | 124 to 138 | 116 to 121 |

At 130 MB the bytes took 1,790 ms of the line, and the mean node had enough after 2,270. The pauses were the larger loss:

1. **The start.** The first segment fills the line for 110 ms. The second waited for the answers to its offers, so the line dipped from 350 to 450 ms.
2. **The end.** A segment was requested exactly, so each final one waited 200 to 300 ms for the repair of a loss, or for a higher limit after its match. A saturated node
   also replaced a late stripe only 200 ms after its line had emptied.
3. **A throttled parent.** The downlink overflows before the grants act. A sender that lost more than 15% limited that link, and recovered by 5% per round trip, whatever the grant.

At 32 MB the line is full from 300 ms on. Its own queue then made stripes overdue, and both parents sent them. The queue proves the saturation only at about 500 ms.

## Each change alone

Rows have 6 to 16 blocks and a standard error of about 1%, and compare only within themselves.

| Change | Operators | Without | With |
| --- | --- | --- | --- |
| A surplus of 10% for the last 12 MB | 130 MB | 2,497 | 2,417 |
| Relays send it last | | 2,417 | 2,382 |
| For the last 25 MB instead | | 2,669 | 2,641 |
| The first 20 MB follow their offers | | 2,641 | 2,570; a third fewer drops |
| A grant replaces the limit by loss | | 2,320; t100 2,556 | 2,274; 2,379 |
| Each short packet carries the grant | | 2,497 | 2,460 |
| A late stripe is replaced before the line empties | | 2,400; t100 2,744 | 2,384; 2,628 |
| A bottleneck requests exactly its need | | 2,371 | 2,330 |
| Later samples follow two stripes | | 0.8% of the bytes | 0.2% |
| A bottleneck keeps its parents from the start | 32 MB | 841; 1.415 times the need | 822; 1.361 |
| A decoded manifest is requested only for possible subscribers | `field`, 100 nodes | 889; wire ratio 1.454 | 893; 1.425 |

## What failed

| Variant | Result |
| --- | --- |
| A bottleneck requests no surplus manifest of a whole block | 868 against 841. The stripes arrive 400 ms apart, and the match has to precede the last body symbols. |
| It requests 92% of a segment's estimate, and the rest after the match | 1% fewer bytes, and the same time |
| Grants that shorten the queue within 200 ms, and refill it within 150 | +2.2 ± 1.6% |
| A saturated node takes parents for 700 ms | -0.3% |
| Every node keeps its parents for 150 ms | `field`: wire ratio 1.454 to 1.382 at the same time, but `withhold` and `crash` are 12 to 15% slower |
| The same for 60 ms, and only without trees | 1.463 to 1.418; withholding peers cost 2.7% more |
| A subscription skips what another peer has pushed | 0.5% fewer bytes |
| A new parent is reported to all peers at once | 1 to 2% fewer bytes |
| Only 40% of the body follows an offer | 5 MB: 5% fewer bytes, and 3.7% slower |

Shorter descriptors were not built. Omitting a signature that the peer already has would save 0.4% of the bytes, or 7 ms at 130 MB.
