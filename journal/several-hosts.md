# The testnet on several hosts

## Problem

1,000 processes with 32 MB blocks need several hundred gigabytes of memory, and on one host their times
measure its shared cores and disk (machines.md). The harness had to span hosts without becoming a remote
control: a host must not be able to make another start a process or send a request.

## Who decides

| Option | Result |
| --- | --- |
| One driver that sends requests to agents | Not built. It is a command channel, and every `held` event would cross the network before its time is read. |
| A full copy of the run's record on each host | Not built. Every event would go to every host, although only four conditions depend on remote nodes. |
| **One driver per host for its own nodes, and named results** | Chosen. The same driver runs on one host, where gathering a result is a direct call. |

A host reports when its nodes are connected, its pools are filled, a block has spread and its observation is
over. The producer's host reports each header with its publish time, from which all hosts schedule their own
faults. That report can lose the race against the block itself, so an event that names an unknown block waits,
with its time, until the block is reported. If it never is, the event is a violation of promise 1 as before.

Promise 4 needs to know who holds a block on any host. The hosts exchange those flags at the end of
observation. Checking the merged record instead would have accepted blocks that arrived during the read-back.

## Packets

The source's host applies the uplink and the path, and the destination's host the downlink. The packet carries
its arrival time, so the real transfer is hidden in the emulated delay, and a slow transfer shows as lateness.

Packets travel in TCP, not UDP. A dropped datagram would be loss that the scenario did not specify, and TCP
batches at any MTU. A packet waits for others for a sixth of its remaining delay, or until 56 kB are queued.
UDP was not built.

## Clocks

One offset at the start is not enough: 50 ppm of drift is 5 ms after 100 s. Each host probes host 0 five times a
second, and follows the sample with the lowest error bound. It converts each time once, where it is read, so
the report and the history agree exactly. The offset moves gradually, because a step could put a reply before
its request.

## Pruning

A block is read back before it is pruned, so every block is still compared on every node. Pruning waits for
the last wipe, whose nodes need the whole chain, and stops while a node lags. The harness therefore also
watches the free space, and ends the run before a full disk could be mistaken for a violated promise.
