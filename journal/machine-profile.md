# A profile on separate machines

**Question.** The simulator predicts 326 MB on [separate machines](separate-machines.md) 21 to 44% too fast, and a node's first large block takes up to 2.1 s longer there.
Which functions, page faults and other processes take the two cores? One host has neither their kernel, their tunnels nor their memory. 16 machines suffice.
