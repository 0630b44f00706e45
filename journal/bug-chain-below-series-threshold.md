# A chain just below a series' threshold falls behind (open)

**Found by** `overload/sustained.toml` at 128 MB/s with seed 936. Seed 934 keeps t95 below 0.8 s.

**Symptom.** t95 rises from 0.7 to 5.0 s within 100 blocks. Every block arrives. `scenarios/known-issues/chain-below-series-threshold.toml` reaches 5.1 s at a quarter of the scale, where a short series starts only after t95 has passed 2 s.

**Cause.** A trace shows that no series starts. `BlockSeries` counts only a block's need, but the producer sends 1.5 times as much for a single stream, and its uplink is 99% busy.
From about the 40th block on, stripes stall and get further roots, which adds load. The roots' spent [fair shares](capacity.md#a-long-series-and-the-fair-shares) may cause those stalls; that has not been traced.

**Attempts.** None. The candidates are a start that counts the bytes really sent, and the series' exemption from the fair shares for single streams in a backlog.
