# The TCP fallback

## Problem

3 to 5% of networks block UDP, and their nodes got no block. Above 5% of the nodes, t95 is infinite.

## Decisions

- **The same datagrams, each after its length.** A `SocketAddress` has a protocol, so the DTLS endpoint keeps one table. The cookie exchange and the
  retransmissions are redundant over TCP, and cost one round trip. TLS would have been a second authentication path.
- **A link moves to UDP by path validation.** A new handshake would have ended the link, and a full node might not have admitted it again. The move also makes it
  harmless if TCP wins a race, so the dial can fall back early.
- **No flag says whether a node accepts TCP.** A refused connection shows that in one round trip.
- **The listener is bound after the API,** because 0.5.0 allowed both to have one port number, and `tools/check_fault_record.py` used that. A failed bind was
  first final. On a busy host, the port was often another program's temporary one, so it is now retried.
- **A node with only TCP links assumes 200 Mbit/s,** and a window limits each link. It first kept the initial 10 Mbit/s for ever, so 8 MB took 7.1 s on loopback.
- **A last resort as a parent** is a constant debt in the `PeerHistory`, which the trees, the roots and the choice of parents already respect.

## Measurements

Simulated whole nodes, 32 MB, 70% behind NAT. The model is in docs/testnet-discovery.md; it was not compared with a real connection under delay.

| Variant | Nodes; without UDP | t95 of that class, ms, five blocks |
| --- | --- | --- |
| The path limiter sees TCP's delays | 150; 10% | 1,572, 529, 1,508, 1,594, 1,534 |
| **It sees only drops** | 150; 10% | 1,305, 630, 1,546, 682, 1,759 |
| The same, a fresh seed | 1,000; 4% | 1,193, 1,156, 1,175, 1,226, 1,146 |

With 150 nodes, the figure is that of the slowest node, and the two rows differ in fidelity too, so they show no clear gain. In the one block examined, that
node's five peers all had RTTs of 240 to 250 ms, and 2 MB need five rounds of slow start.

### Nearer peers

A trace of each TCP node's links showed that the time from the announcement until the block is verified follows the nearest peer: about 300 ms with two within 45 ms, 450 with one, and 800 to 1,000 with none
within 100 ms. The trials for low-latency slots never helped, because the public nodes are full. Such a node now asks every refusing node for a reserve slot, times the reply, and uses the grant if that node is far nearer.

| 1,000 nodes, 4% without UDP, one seed | t95 of that class, ms |
| --- | --- |
| Before | 1,168, 1,429, 663, 1,291, 1,256 |
| **Nearer peers** | 1,116, 981, 762, 1,246, 989 |

Three fresh seeds of the released code have medians of 1,113, 980 and 1,271 ms, and 5 of their 15 blocks exceed 1,200 ms, the worst with 1,457. The class has about 40 nodes there, so its t95 is that of its second or third slowest.

The limit is the rank: in a network that is a minute old, only 3 to 10% of the public nodes open their reserve to a given subnet. A higher limit for TCP would give each party two more links per node, and was not built.

The trace also showed far links that time out between two rounds of slow start. Adding a TCP link's RTT to the stream's timeouts was tried on 250 nodes, 20 of them on TCP, and six blocks. In one of the three rules it gained
nothing. In all three, the mean fell from 506 to 473 ms, but the slowest node, which has no near peer, went from 1,202 to 1,273 ms. That node decides the class's t95, so the change was dropped.

## A seed that is already a peer

The package's trial in a virtual machine showed a link that was replaced every 10 s, and then the false warning `several nodes use one node.key`. A node with fewer than three peers keeps dialling a seed whose ID it
does not know. If that seed had become its peer by another dial, the UDP dial was skipped, counted as unanswered, and was repeated over TCP. A link now remembers the addresses at which such dials have
reached its node, for both protocols. That also ends the alternation between the two addresses of a dual-stack seed.

## A party on TCP

No node passes on the address of a TCP client, so nobody learns how many identities its subnet has. With 300 peer managers and 16 dense subnets, a relaying
party on TCP left 86% of the nodes with a correct majority, against 100% over UDP. Giving such clients only two ordinary slots of a node raised
the share against 16 sparse subnets from 71 to 84%, but left this one at 87%. TCP is not the cause. A party that dials over UDP and sends no advertisement leaves 92% on 0.5.0, and 91% now. If it
also abuses the reserve and introductions, it leaves 84%, which is less than over TCP. The mean of correct peers is then 7.9, against 7.7 on 0.5.0; the party's further links displace nobody.
That loss stays, because a reserve that is closed to such links would also be closed to a correct node without peers.

On 40 processes behind nftables, three newcomers without UDP had 4 peers after 1.8 and 4.1 s, and one still had 3 after 30 s.
