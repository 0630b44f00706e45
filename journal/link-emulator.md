# Link emulator and process runner

## Problem

Up to 1,000 node processes must see per-node uplink and downlink queues, per-link delay and loss, on one
host and without root. At scale 16 their uplinks add up to about 780,000 full datagrams per second. Nodes
learn their rates from packet timing, so a late emulator changes what the nodes do, not only when.

Every figure below is from a 2-core virtual machine that other builds and tests were using. CPU times are
thread CPU times. Wall-clock figures compare options and say nothing about the relay.

## Addressing

| Option | Sockets at 1,000 nodes | Result |
| --- | --- | --- |
| One socket per link end | 10,000 | Not built: nearly every system call would carry one packet. |
| One socket per destination | 1,000 | Not built: one node's packets reach several threads, so its uplink queue needs a lock and sees them out of order. |
| **One address per node, one socket per group of nodes** | about 30 | Chosen. `IP_PKTINFO` gives the destination and sets the source. One thread owns a node's socket and both of its queues. |

A group is as large as can send for 100 ms without overflowing its socket buffer, so a host with the
default `net.core.rmem_max` gets more sockets instead of drops. Nodes bind port 0 and the emulator learns
each port from the node's packets, which removes every race for a port, also at restarts.

## Timing

The model is given each packet's kernel timestamp. Reading a socket late therefore costs nothing until the
path's delay is used up, so threads never block on sockets and never wake each other: they sleep until
their next packet is due, for 0.1 to 2 ms.

With 16 nodes at scale 16 and a lateness p99 of 60 ms, the nodes' estimated / true uplink rates were still
1.00, 1.00 and 1.01 (p5, p50, p95).

## Cost

`emulator_bench`, one thread, 1,232 B datagrams, no GSO:

| Datagrams per burst | 16 | 128 | 250 | 1,000 |
| --- | --- | --- | --- | --- |
| CPU per datagram, µs | 73 | 23 | 16 | 6.2 to 10.6 |

Small bursts pay for wake-ups. The profile of large ones is flat and nearly all kernel UDP code; `malloc`
and the packet heap take 3% each, so neither a buffer pool nor a timing wheel was built.

- Wrong guess: a quarter of the cores would do. At 10 µs, 8 threads are saturated by 1,000 nodes. The thread
  count now follows the sum of the uplink rates (13 threads), up to half of the cores. A million datagrams
  per second on 32 cores is an extrapolation from one thread, not yet a measurement.
- `IP_PMTUDISC_DO` avoids the IP ID generator, 4% of the profile. Alternating runs, before / after: 6.29 /
  6.20, 6.96 / 6.65 and 8.93 / 8.75 µs.

## Priority

When the host is saturated, the emulator is one runnable thread among dozens. Without root its priority
cannot be raised, but the nodes' can be lowered. 32 nodes, scale 16, three alternating runs each:

| Nodes' nice increment | Lateness p99, ms | Estimated / true uplink: lowest p5, highest p95 |
| --- | --- | --- |
| 0 | 4,194, 1,923, 3,234 | 0.34, 1.12 |
| **10** | 55, 60, 202 | 0.99, 1.01 |
| 14 | 93, 51, 18 | 1.00, 1.02 |

The price is that any other busy program on the host takes precedence over the nodes: t95 was 3 to 11 s in
the runs at 10. An increment of 14 raises that price for an unclear gain. The summary warns of both a busy
host and a late emulator.

network-cpu.md later raised the increment of dense runs to 19, and the shortest sleep to between 0.25 and 1 ms.

## Cleanup

A signal handler cannot cover SIGKILL or a crash. Nodes get `PR_SET_PDEATHSIG`, and a shell that waits on a
pipe from the harness deletes their data. Nodes are started with `vfork`: `posix_spawn` cannot set that
signal, and `fork` would copy the page tables of a harness that holds several blocks while packets are due.
Peak RSS comes from `VmHWM`, because `ru_maxrss` includes the memory that the child shared before `execve`.

## Fault: connections to paused nodes

With 1,000 nodes under pool load, every insertion to a paused node opened another connection, and the
harness reached its limit of 20,000 descriptors. It now has one insertion request per node outstanding, and
sends the transactions that accumulate meanwhile with the next. `scenarios/promise-check/thousand-nodes.toml`
reproduces it.

## Buffers and the release interval with 1,000 nodes at full rate

The single-thread profile above misled us about `malloc`. With 1,000 nodes at real link rates, page faults took
19% of the emulator's CPU time and `malloc` 12%: hundreds of megabytes are in flight, and one thread frees what
another has allocated. Payloads now come from a pool that is resident before the first block.

If the uplinks together exceed what all cores could emulate, packets are released every 2 ms instead of every
0.25 ms, so that a node wakes once for several packets. This adds about 1 ms to each hop, and counts as
lateness. A shorter packet may now end a GSO message. We did not time these three changes separately.
