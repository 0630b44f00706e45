# The fixed overhead of a symbol

## Problem

A slow downlink is full during a large block, so each percent of its bytes is a percent of t95. Counters in the transport gave these shares of the symbols'
payload, over all nodes of `scenarios/machines/operators.toml` (48 modelled nodes, one block each).

| | 32 MB | 130 MB in segments |
| --- | --- | --- |
| IPv4, UDP, record and packet header of a symbol, as the simulator charged them (69 B) | 6.0% | 6.0% |
| Its frame header, prefix and path (7 B) | 0.6% | 0.6% |
| Descriptors, of which those sent only for holders | 3.3% | 3.3%; 0.8% |
| The headers of packets with descriptors or statuses | 1.0% | 1.3% |
| Acknowledgements and pings, with the headers of their own packets | 1.0% | 0.9% |
| Statuses | 0.2% | 0.5% |
| Announcements and samples | 0.4% | 0.9% |

## Options

| Change | Bytes | Result |
| --- | --- | --- |
| A record header of 4 B instead of 13 | -1.0% by calculation; 1.472 to 1.453 times the need on full downlinks | Built. Keys are replaced within 2^24 records, and the datagram gives the length. |
| No descriptors for holders in segments | 1.453 to 1.422 | It belongs to the schedule of segments. |
| A tail ping waits for at least 48 packets' time on the uplink | At 3 to 10 Mbit/s (random seed 12006): 1.0 to 0.07 pings per symbol; no change from 50 Mbit/s | Built. Ten links that take turns each pause for over 10 ms after every packet. |
| Symbols of 1,408 B for an MTU of 1,500 | -1.5% by calculation | Not built. A symbol crosses many links unchanged, so every path of the network would need that MTU. |
| 1,500 B packets that split symbols | -1.0%, and 0.8% more symbols lost at 1% loss | Not built |
| A round's signature once per link | -0.25% by calculation | Not built. A link carries only a few stripes, and one loss would then delay them all. |
| Hashes of 12 B | -0.5% by calculation | Not built. It weakens authentication, and could not be forwarded to version 2. |
| Delta-coded arrival times | -0.2% by calculation | Not built |

The simulator had charged 37 B per record, the size before packets had their own keys, although version 2 needs 29. It now follows the wire version, so its
byte counts are 1.9% lower than before, and only half of that is a gain.

## Lost descriptors

At 1% loss, 1.2 to 1.3% of the symbols wait about 200 ms for a descriptor. Sending descriptors five batches ahead instead of one
([patch](../experiments/schedule_rules/early_descriptors.patch)) left that at 1.4%, and t95 within the noise. A stripe of one stream has only about eight batches,
and a relay learns each descriptor no earlier than its parent sends it. Only redundancy would help, and [a second copy](network-schedule.md#what-failed) costs
2.5% of the bytes for no gain in t95: a lost symbol already delays its stripe by the same round trip.
