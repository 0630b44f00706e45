# A producer whose symbols are lost

**Problem.** `targets/silent-producer` drops the producer's symbols for 1.5 s and reports no loss. It took 2,780 ms against a target of 2,500, and against about 2,300 in version 0.5.0.
Figures are t95 in ms with modelled nodes.

**Cause.** A trace of the producer's sends on 300 nodes (2,420; version 0.5.0: 2,168) showed that the recovery took 900 ms, or twice a whole block's time.

1. No stripe was confirmed and the uplink seemed idle, so all nine peers were roots of all 16 stripes after 350 ms.
2. Each link's symbols were repeated only at its own peer's retry. Four links repeated theirs after the outage, and the other five just before its end.
3. Those five then received body symbols for a higher limit, so they never retried again, and never got the first manifest symbols.
4. The uplink was divided among about 80 flows. Some stripes' first copy left 600 ms after the outage.

**Wrong guess:** the newer simulator's processing costs. Its header, match and save take the same time in this scenario.

**Change.** If every peer was sent symbols, holds none and has retried, the fault is the producer's. It then withdraws the further roots, clears their failures, and repeats all links
at any peer's retry. One correct peer that reports a symbol ends that state, and one that was sent none prevents it, so lying roots cannot keep their stripes.

| Case | Before | After |
| --- | --- | --- |
| 300 nodes, seeds 1 to 3 | 2,420, 2,553, 2,260 | 2,023, 2,043, 2,031 |
| 1,000 nodes, seeds 860001 to 860003: median; worst; wire ratio | 2,780; 2,899; 2.14 | 2,190; 2,199; 1.29 |
| 300 nodes, seed 4, outages of 1.42, 1.56 and 1.62 s | | 2,104, 2,104, 2,287 |

A block now takes its usual time from the first retry after the outage. Segments keep their own rules for roots.
