# Which machines were used

Builds and correctness tests ran on 2 cores. Timings, 1,000 processes, 8,000 simulated nodes, the random
seeds and the power losses ran on one virtual machine with 32 cores.

That host left one question that only several machines can answer: **what is t95 for 1,000 or more real
processes when they share neither a disk nor a core?** With 1,000 processes at scale 16, the median node
had verified the block after 1.2 s and t95 was 2.2 s, because all nodes share 32 cores and one disk. The
stand-in with real link rates needs about 100 GB of memory for 1,000 nodes.

We did not run it. The testnet starts its nodes and its link emulator on one host, so it would first need
remote process control, an emulator on each machine and synchronised clocks. Until then the evidence for
large networks is the simulator, which agrees with the process runs that the host does not distort.
