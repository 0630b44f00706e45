# 8,000 simulated nodes

**Question.** The targets are for 8,000 nodes, and the changes are judged on 1,000. How much slower is the full size, with a configured graph and with discovery behind NAT?
One such run needs up to 20 GB and over an hour of CPU time, so each has a machine with 8 cores.
