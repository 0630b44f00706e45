# The checks of version 0.6.0

## Questions for separate machines

1. Do fresh random seeds, the scenarios of `scenarios/promise-check` and the fuzz targets find a violation? One host cannot run them beside the development.
2. Does a real power loss during the migration to format 5 lose a block, an event ID or a decision?
3. Does `capacity.toml`'s 256 MB block take 3 s on real machines, as it does in the simulator? So far they had symmetric lines and no gossip.
4. What do a kill and a pause of a tenth of the machines cost at 33 and 256 MB?
5. What are the released code's times on 8,000 simulated nodes?
