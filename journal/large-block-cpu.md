# CPU time and memory for 320 MB blocks

**Problem.** On two busy cores a receiver held a 320 MB block after 4.4 s, although its link needs 1.66 s.

**Method.** `tools/measure_pair.py --block-mb 320` with the AVX2 kernels, on six cores of a virtual machine whose other 26 were
compiling. Figures are medians of three warm blocks in ms, with their range. CPU times vary by a fifth between equal runs.

## Races, priorities and page faults

| Change, each on top of the last | Condition | Before | After |
| --- | --- | --- | --- |
| Commit a published block only after its stream has started | Busy; held | 4,358 (4,205 to 5,189) | 4,450 (4,210 to 5,206) |
| Workers at the priority of the process, instead of nice 5 | Busy; held | 4,450 | 2,736 (2,726 to 2,739) |
| Retain the recent peak of the buffers, instead of 80 MiB | Busy, 125 MB/s; held | 4,199 (4,059 to 4,393) | 4,124 (4,118 to 4,169) |
| | Producer's CPU; page faults | 1,205; 1,070 | 1,020; 21 |
| | Receiver's peak, MB | 923 | 1,031 |

The first change removes a race that this run did not show: the save must end before the manifest. The prototype delayed the
write; delaying only the commit keeps the write beside the manifest.

Recycling costs memory. A fixed limit of 1 GiB would keep that for ever, and would be too small for the largest block.

## The false match that passes its check value

A node has (misses × unrelated entries × P(equal length) / 2^width) false matches, and each passes its 16-bit check value with
2^-16. The width followed only the pool, so the risk grew with the block: 0.3% at 32 MB, and 1.9% at 320 MB. The node then gathered a new
list, decoded all of it again and discarded its early write, which costs 2.6 s on a 125 MB/s disk.

| Change | Before | After |
| --- | --- | --- |
| The width keeps the risk at 0.5%; 320 MB, by calculation | 19 bits; 1.9% | 21 bits; 0.47%, for 375 kB or 24 ms at 125 Mbit/s |
| Copy the list, and decode only the candidates' columns; CPU after the last symbol (`compact_bench`, 167 without a false match) | 647, 645, 606 | 326, 299, 266 |
| The save compares the early write with the block, and keeps the equal extents | 326 MB written again | About 4 kB |

Once the repair is this cheap, the wider IDs cost more on average (24 ms at every node) than they save (1.4% of 150 ms). They stay because
two false matches in one block need a fetch, and that risk falls with the square.

The first version of the copy took 160 ms: GCC 12 compiles `std::ranges::copy` of a span of constant bytes to a byte loop. Correcting
the list in place was rejected, because the early write is reading it.
