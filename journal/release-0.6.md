# The checks of version 0.6.0

## Questions for separate machines

1. Do fresh random seeds, the scenarios of `scenarios/promise-check` and the fuzz targets find a violation? One host cannot run them beside the development.
2. Does a real power loss during the migration to format 5 lose a block, an event ID or a decision?
3. Does `capacity.toml`'s 256 MB block take 3 s on real machines, as it does in the simulator? So far they had symmetric lines and no gossip.
4. What do a kill and a pause of a tenth of the machines cost at 33 and 256 MB?
5. What are the released code's times on 8,000 simulated nodes?

## The first random seeds

Of 7,054 seeds from 8800001 at 81dad78, 22 failed. One found a header that a node kept for ever. In the other 21, a burst of up to 80 blocks was still arriving 15 s after the last publish call,
which ended the observation. That limit ignored the backlog: in seed 8805091 the missing bytes alone need 12 s of the slowest uplink, before any fault. Those runs now continue while some node holds a further block
every 15 s, but no longer than a flood of whole blocks would take. All 21 then passed, within 41 s of the last publish call.

The slowness is real, though. A block that needs 7 kB costs its producer 50 to 120 kB, so 25 of them take 7.4 s on 2.7 Mbit/s, against a limit of 0.46 s. On 70 Mbit/s a block takes 14 ms. It is a known issue, and its cause is not traced.
The new bound is as strict for promise 4, but weak for speed: a drain three times as slow would pass.
