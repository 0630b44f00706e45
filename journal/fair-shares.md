# Fair shares of the uplink

## Problem

Control messages had strict priority. A peer that repeated a cheap request received a producer's whole uplink, and its blocks
never left. Urgent datagrams and acknowledgements can be provoked in the same way.

## Options

Only the last was built; the others were rejected by reasoning.

- **A limit per request type** must be repeated for every new message, and one omission restores the fault.
- **Round robin per packet** would override the order in which the stream sends symbols.
- **One token bucket per link** must be deep enough for a block. A flood that starts with the block could spend all of it at
  top priority.
- **Two buckets per link:** a deep one for all bytes, and a shallow one for priority. Both fill at the link's part of its
  subnet's share.

Input is budgeted by counting short frames, not by measuring time. Measured time includes preemption, so an overloaded host
would discard the packets of correct peers, and the simulator would not be deterministic. The count ignores that some
messages cost more than others, and decryption happens before it.

## Results

Simulator, modelled fidelity, 200 nodes, scale 1, three seeds of five blocks: `scenarios/targets/flood.toml` takes 1.01 times
its reference at the median and 1.18 at worst. The fault-free effect of the shares alone was not measured.

## Path MTU

Congestion also drops many large packets in a row, so losses only start a series of single probes. The sender reports the
link as unusable after the peer has acknowledged the failure frame, because its owner then closes the link.

## Floods at other round trips

The result above held only for the default round trips. These are simulated at scale 1, with four flooding peers of the
producer, as t95 in ms.

At 1 ms, on 60 nodes, two producers of 52 Mbit/s took 439 and 443 without faults. Each row adds one change.

| Change | Nine peers | Eight peers |
| --- | --- | --- |
| 0.3.0 | 856 | 851 |
| The rules of [earned-stripes.md](earned-stripes.md) | 787 | 805 |
| A retry needs a pause of 150 ms. Two round trips had let roots restart their stripes 24 times in a row. | 719 | 778 |
| Priority packets count against the bulk fifth. Replies had taken 31% of the uplink. | 682 | 729 |
| A subscriber of everything does not extend the manifest at a finished relay | 651 | 685 |
| Nor at the producer, unless most roots do | 641 | 652 |

At 250 ms, a fresh seed (731003, 300 nodes) then took 2,878 instead of 967; 0.3.0 took 1,736. Before the block, the flooders
were the only links with traffic. Their downlinks overflowed, and the producer took that for its uplink and cut its rate from
55 to 13 Mbit/s. A larger quorum would need pings on most links during every fetch, and was not built. A reduced rate now ends
when the loaded links double, which gave 1,156. The first version counted MTU probes as load, and so took bandwidth from a TCP flow.

| Worst t95 / reference, at RTTs of 1, 20 to 250, and 250 ms | Seeds | 0.3.0 | Now |
| --- | --- | --- | --- |
| 200 simulated nodes | 753001 to 753005 | 1.45 | 1.27 |
| 64 processes, scale 16 | 742001 to 742003 | not run | 1.34 |
| 10 processes with three flooders, scale 1 | 742001 to 742003 | not run | 1.26 |
