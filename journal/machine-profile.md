# A profile on separate machines

**Question.** The simulator predicts 326 MB on [separate machines](separate-machines.md) 21 to 44% too fast, and a node's first large block takes up to 2.1 s longer there.
Which functions, page faults and other processes take the two cores? One host has neither their kernel, their tunnels nor their memory. 16 machines suffice.

**Method.** dfcd0ae on 16 machines with two EPYC cores and two busy threads, lines of 50 to 200 Mbit/s, an RTT of 120 ms, 20 ms of jitter and 1% loss. `perf` sampled the first
6 s of two blocks of 326 MB, in one run. The table has ms of CPU time per node.

| | First block (t95 9.2 s) | Second block (8.0 s) |
| --- | --- | --- |
| Workers | 1,735 | 593 |
| Of that, clearing new pages | 1,015 | under 6 |
| The network thread | 632 | 668 |
| The machines' tunnel, at nice -10 | 1,095 | 1,007 |

**New memory costs 100 times as much as retained memory.** On two of those machines, writing 320 MB took:

| Memory | ms |
| --- | --- |
| Retained by the process | 11 to 17 |
| Huge pages that it had just freed | 30 to 40 |
| Small pages that it had just freed | 206 to 221 |
| Never used | 819, 1,001 |
| Freed 5 s earlier: huge; small pages | 27 and 1,246; 222 and 1,358 |

The likely cause is that the host takes a guest's free pages back. It explains the first block's delay, and why one page fault cost did not fit all machines.

**The second block's time is not a property of the machines.** The simulator gives 6.4 to 6.8 s for the same conditions, and the same 1.5 times the needed bytes on full
downlinks; three of the four slow machines took 6.5 to 6.9 s. A 50 Mbit/s producer is faster there (5.6 s), because it cannot overrun the slow receivers.
