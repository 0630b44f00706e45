# Baselines

## Problem

The relay's gain is stated against BIP152 (`compact`) and against forwarding whole blocks (`full`). A
weak baseline would inflate it, so both must be as fast as their designs allow. The reference is a
network-only model with an ideal transport, no headers and no CPU time.

## Decisions

Both baselines implement `Propagation`, so they share the relay's transport, pool, storage and fetch.
They therefore have no slow start, which favours them over real BIP152 on TCP.

- **First come, first served.** The transport shares the uplink equally among bulk transfers, so ten
  transfers would all finish as late as the last. A store-and-forward peer can use only a finished
  transfer. `TransferQueue` passes the transport 16 packets at a time, from the oldest transfer whose
  congestion window is open. Replies with missing transactions precede transfers that have not started.
- **High-bandwidth peers are the three nearest**, and a sender pushes to its nearest peer first.
- **A transfer is cancelled** as soon as its receiver announces the block, even after it has started.
- **One request is sent beside the pushes**, to the first peer that announces without pushing.
- **Misses are requested with a bitmap** (19 kB) instead of BIP152's differential indexes (8 kB). That is
  0.4% of a hop's bytes, and it fits one message for any block.
- **Faults are left to the fetch**, after a wrong payload, a lost peer, or 5 s (`compact`) or 65 s
  (`full`) without progress. Shorter timeouts could expire in a correct peer's queue. The baselines are
  not tuned for faults, so compare them without faults.

## Check against the model

t95 in ms at scale 1, simulated with modelled nodes. The model uses other random graphs and five
producers from 50 to 200 Mbit/s.

| Protocol | Nodes | Model: best / median / worst | Simulator: best / median / worst | MB per node: model, simulator |
| --- | --- | --- | --- | --- |
| `compact` | 64 | 1,293 / 1,674 / 2,264 | 1,775 / 1,803 / 2,540 | 3.6, 3.8 |
| `compact` | 500 | 2,100 / 2,278 / 2,875 | 2,423 (one block, 194 Mbit/s) | 3.6, 3.9 |
| `full` | 64 | 17,699 / 23,311 / 41,155 | 18,417 / 21,324 / 29,032 | 31.5, 34.4 |

`compact` is 8% above the model's median at 64 nodes. The simulator also charges about 8% for headers and
acknowledgements, 40 ms of CPU per hop, 22 ms to publish and 13 ms to save, which is enough to explain
that. Its producers (57 to 178 Mbit/s, median 146) were somewhat faster than the model's.

On 16 processes at scale 16, `full` sent the same bytes as in the simulator (33.2 MB) and `compact` 5% more
over three blocks. Their t95 was 1.1 to 1.9 times the simulator's, but other work had saturated the host, so those times say
nothing about either implementation.
