# t95 exceeds 3 s when links or cores are saturated (open)

**Found by** simulations beyond the specified conditions, and by runs of 1,000 processes on one host.

| Case | t95 | Arithmetic |
| --- | --- | --- |
| `five-competitors`, 50 Mbit/s | 3.3 s | One block's floor is 0.6 s, and five share each link: 3.0 s. |
| `unknown-transactions` | 3.7 s | The producer needs 2.5 s for one copy at 102 Mbit/s, and the floor is 2.9 s. |
| `empty-pools-symmetric-links` | 3.9 s | 32 MB take 5.1 s at 50 Mbit/s and 2.0 s at the median rate. t95 needs half of the empty pools filled. |
| `stand-in-1000` on 32 cores | 4.0 to 4.3 s | 1,000 nodes with 80 ms of CPU time each need 2.5 s, and plain writers need 2 s on the shared disk. |

**Cause.** In the first two cases and the last, the floor is within a quarter of the result, or the sum of two overlapping stages exceeds it. In
the third, the slowest links force a miss for some nodes, but not the whole 3.9 s: those nodes fetch what the stream has not
supplied, and their downlinks drop packets. No packet trace was examined.

One block on 16 processes once took 5.9 s, mostly in the kernel ([reconstruction-passes.md](reconstruction-passes.md)). It has not recurred, so it has no test.

**Attempt.** In the third case, 17 of the 55 MB fetched at scale 8 were duplicates, after 104 progress timeouts. The two changes that reduce such waste
behind a [slow holder](bug-slow-sole-holder.md) (12 reply parts) left both figures unchanged. t95 was 3.6 s against 3.8 s, in one run each. Without the
endgame's copies of slow requests, t95 stayed at 3.9 s. Without stall detection and request balancing as well, the duplicates fell to 3 MB, but t95 rose
from 3.9 to 4.6 s, so they save more time than they cost. No change was tried for the other cases.

**Fix.** None.

**Tests.** `test_t95_is_within_three_seconds` is expected to fail for the three files of `scenarios/known-issues`. `scenarios/stand-in-1000.toml` exits
with status 3, and is too large for CI.
