# The `baseline` version, and what followed it

`baseline` is commit c81de44a3f7d00cd496acc2af216c60d55070c48, the first that met the initial goals on
2 cores:

- 16 processes at scale 1 relayed Bitcoin Cash block 556034 with a worst t95 of 2,204 ms. All nodes finished
  from the stream on the GFNI kernel, at a wire_bytes_ratio of 2.20.
- 64 processes at scale 16 had a median t95 of 1,389 ms.

The first working version needed 6.3 s and 1.9 s for these. We had expected the network to be the limit,
but it was CPU time, and mostly page faults; see [block-cpu.md](block-cpu.md).

## Traffic shapes

Mean t95 in ms, simulated with 200 nodes at scale 2, eight blocks. The later version has the shorter IDs, and
also the calibrated costs, which charge it about 6 ms more.

| Case | `baseline` | Later |
| --- | --- | --- |
| Default | 610 | 574 |
| All misses shared | 613 | 576 |
| All misses independent | 610 | 574 |
| Misses of 1 to 13% | 783 | 748 |
| 10% empty pools | 1,366 | 1,325 |
| Pareto sizes | 620 | 589 |
| 3% loss in bursts | 643 | 603 |
| Slowest producers | 768 | 709 |
| Blocks every 0.3 s | 656 | 612 |
| 30% misses | 1,405 | 1,374 |
| 100 kB blocks, scale 1 | 175 | **188** |
| Pools of ten blocks (median of 8 processes, scale 4) | 463 | 433 |

Two things got worse. A 100 kB block has a smaller manifest and therefore fewer stripes, which is the likely
cause of its 13 ms; it also sends 40% fewer bytes. With empty pools the slowest node rose from 2.1 to 2.7 s.

## Roofline of t95

8,000 simulated nodes, median block, in ms.

| Stage | Now | Limit | What is left |
| --- | --- | --- | --- |
| Upload, hash, manifest | 37 | About 12 | One loopback copy of 32 MB |
| Mesh, until 95% have their last symbol | 646 | 404, the floor | The mesh runs at its capacity; [scheduler.md](scheduler.md) |
| Decode and verify | 5 | About 3 | |
| Save and event | 23 | About 3 | Writing known data early needs a file format with a patch section; [block-cpu.md](block-cpu.md) |

Two ideas were dropped without being built. Recovering lengths through the code saves nothing, because a
length serves as 8 more bits of the short ID. Sending the producer's private transactions as an object of
their own removes no bytes, because every node needs them either way.
