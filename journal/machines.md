# Which machines were used

Builds and correctness tests ran on 2 cores. Timings, 1,000 processes, 8,000 simulated nodes, the random
seeds and the power losses ran on one virtual machine with 32 cores.

That host left one question that only several machines can answer: **what is t95 for 1,000 or more real
processes when they share neither a disk nor a core?** With 1,000 processes at scale 16, the median node
had verified the block after 1.2 s and t95 was 2.2 s, because all nodes share 32 cores and one disk. The
stand-in with real link rates needs about 100 GB of memory for 1,000 nodes.

## The questions for several machines

The testnet can now span hosts (several-hosts.md). These questions remain after the runs on 32 cores:

1. What is t95 for 1,000 processes with 32 MB blocks at real link rates, with and without faults, and does the
   simulator predict it within 15%? They need several hundred gigabytes of memory.
2. Do 8,000 processes keep promises 1 to 4? One host has neither the memory nor the process IDs.
3. On how few hosts does the stand-in finish within 3 s? On one, 1,000 plain writers alone take 2.2 to 3.1 s.
4. On 20 machines behind Linux token buckets, does the uplink estimate survive 20 ms of ordered jitter and
   symmetric lines, and does the simulator predict the median t95 within 15%? One host's kernel has no netem,
   and 20 nodes at full rate would share its cores and disk.

The first question sets the size. A block costs a node about 200 ms of CPU time with its share of the
emulator, nearly all within 400 ms. A host of 8 cores stays below 80% with 13 nodes, so it takes 80 hosts.
