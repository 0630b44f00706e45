# 8,000 simulated nodes

**Question.** The targets are for 8,000 nodes, and the changes are judged on 1,000. How much slower is the full size, with a configured graph and with discovery behind NAT?
One such run needs up to 20 GB and over an hour of CPU time, so each has a machine with 8 cores.

## The configured graph

`capacity.toml`, t95 in ms, against a limit of 2,280. The first three rows have the seed 850002, and the last the seeds 860001 and 860002.

| Code | 8,000 nodes | 1,000 nodes, other seeds |
| --- | --- | --- |
| 4f79836 | 3,671, 3,603 | 3,409, the median of 9 |
| Pacing beside gossip; rare stripes and fast peers first | 3,446 | |
| Also: a downlink is saturated only while it grants, and parents change later | 3,100 | 2,803, 2,767 |
| 21df06d: also the other changes of [the capacity](capacity.md) and of [slow downlinks](slow-downlinks.md) | **2,998, 2,851; 2,976, 2,927** | 2,815, the median of 21 |

Eight times the nodes cost 5%. This is the slowest block of the last row:

| Phase, of the last segment in the middle rows | First | Half | 90% | All |
| --- | --- | --- | --- | --- |
| Header | 72 | 227 | 257 | 327 |
| Manifest | 2,556 | 2,762 | 2,861 | 3,051 |
| Enough symbols | 2,581 | 2,796 | 2,897 | 3,218 |
| Verified | 2,630 | 2,832 | 2,931 | 3,247 |
| Held | 2,635 | 2,849 | 2,962 | 3,395 |

Until the 90%, the receivers computed for 0.52 s per second and waited for a core for 1.0, and used 75% of their uplinks, 17% of their downlinks and 10% of their disks. The producer's
uplink was full. Of the last 800 nodes, 562 waited for peers, 234 for the disk and 4 for a core. No node has the last manifest before 2.5 s, so the producer's uplink stands in the way.

The margin is small: one block was 2 ms below the target. The simulator does not model the second gather of a deferred block.

## Discovery behind NAT

The 8,000-node rows are from 4f79836, with one seed each. No node was isolated in any row.

| Case | t95, ms | TCP class | 4 peers, p95: formation; restart |
| --- | --- | --- | --- |
| 70% unreachable | 575, 546, 541 | 1,347, 1,397, 1,297 | 5.9; 3.3 s |
| 90% unreachable | 753, 647, 725 | 888 in the last block | 18.5; 5.4 s |
| 256 MB, the first block only | 3,920, or 1.07 times the configured graph | | |
| 256 MB on 1,000 nodes, at 21df06d | 3,276, 3,341, 3,170, or 1.16 times | 4,698, 3,466, 4,127 | |
| 70% on 200 processes at scale 8, at 68dabec | 927, 892, 1,014, 777, 901 | 907 in the median block | 6.2 s |

The configured graph has gained more than the open one. In the fourth row, a restarted node with an empty pool needed 33 s. The processes do not confirm the time: the emulator's single
thread delivered 1% of the packets 85 ms late, and its sockets dropped 13,590. On the same build, 40 nodes behind nftables NATs passed with and without a firewall, and newcomers had 8 peers after 2.5 to 11.8 s.
