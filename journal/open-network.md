# The open network

## Problem

Every earlier figure used a configured graph of reachable nodes. In other networks, 50 to 90% of the nodes accept no inbound packet. With 10 of 60
processes reachable, 17 had no peer and got no block. With 8,000 peer managers, the seed's refusals collapsed.

Two tools measure this. `scenarios/open-network.toml` simulates whole nodes, at about 10 minutes of CPU time for 1,000; [full-size.md](full-size.md) has 8,000.
`peers_bench --benchmark_filter=behind_nats` runs only the peer managers, all started at once, with 16% of the NATs symmetric. Every row below has one seed.

## Starting figures and results: 1,000 whole nodes, 32 MB, 1% churn per minute

| Graph | t95 of five blocks, ms | Limit, ms | Isolated | Peers: cone / symmetric, minimum and median | 4 peers, p95 |
| --- | --- | --- | --- | --- | --- |
| Configured, no NAT, no churn | 529, 499, 537, 492, 519 | 317 to 351 | | | |
| 70% unreachable, with only the seed changes | 557, 559, 704, 1,036, 632 | 342 to 433 | 2 to 4 | 3, 7 / 0, 4 | 60 s |
| 70%, with reserve slots and introductions | 558, 512, 675, 552, 521 | 321 to 357 | 0 | 6, 9 / 4, 6 | 5.2 s |
| 90%, the same | 572, 631, 622, 636, 553 | 341 to 395 | 0 | 7, 9 / 2, 4 | 26 s |
| 70%, also reachability tests; a fresh seed | 547, 490, 557, 535, 570 | 320 to 418 | 0 | 8, 9 / 4, 6 | 4.4 s |

The last column is for the formation. After it, a restarted node took 2.8, 3.1 and 1.3 s in the last three rows.

200 processes on four saturated cores, at 70%, had no isolated node, 4 peers after 5.4 s and a t95 of 1.0 to 1.5 s with 5 starts per second, 8 MB and
scale 32. **With 50 starts per second, 32 MB and scale 64, the formation overloaded that host:** up to 15 nodes were isolated 40 s later, 4 peers took
72 s, and t95 fell from 24 to 4.3 s over five blocks. A configured graph took 1.4 s there, and the simulation of the same scenario 1.1 to 1.4 s with none
isolated. [Dials are now limited under overload](#a-start-on-an-overloaded-host).

## Seeds: 8,000 peer managers, 70% unreachable

| Change | Seed handshakes in the first 2 minutes | Per second in the third | Isolated |
| --- | --- | --- | --- |
| 0.5.0 | 82,578 | 544 | 70 |
| A busy seed closes its oldest refused link; nodes back off | 30,770 | 15 | 40 |
| `seed` instead of `peer` | 26,665 | 10 | 23 |
| With the changes below, on a fresh seed | 12,437 | 0.6 | 0 |
| The same with 90% unreachable | 18,704 | 1.5 | 0 |

In the last two rows every node had at least 4 peers, and a restarted one had them after 1.3 and 2.2 s (p95: 2.0 and 3.4 s).

A seed above 32 refused links used to close the newest without addresses, so its handshake was wasted and repeated. The mesh limits pending handshakes
to 256, but charges no CPU time.

## Each later change: 1,000 peer managers

The join time is until a restarted node has 4 peers, as median / p95 of 50 nodes, and 60 means never.

| Change, each including those above | 70%: isolated; join, s | 90%: isolated; join, s | 70%: handshakes per node and hour |
| --- | --- | --- | --- |
| 0.5.0 | 6; 60 / 60 | 55; 60 / 60 | 543 |
| Seed changes and reserve slots | 0; 4.9 / 14.3 | 0; 45 / 60 | 539 |
| (Half of each reply has dialled addresses; rejected) | 0; 4.4 / 14.7 | 0; 60 / 60 | 576 |
| Also: an unanswered dial reserves no slot; a budget for dials | 0; 2.3 / 7.9 | 0; 31 / 60 | 329 |
| (Four dialled addresses per reply instead of half; rejected) | 0; 2.8 / 7.9 | 0; 25 / 60 | 321 |
| Neither of those two; introductions; trials without a slot | 0; 1.6 / 3.1 | 0; 2.8 / 39 | 215 |
| Reachability tests | 0; 1.1 / 2.8 | 0; 2.2 / 7.6 | 361 |

`experiments/dialled_addresses` has the rejected two. The first also gave 16 subnets half of a reply. The wrong guess was that the sender of an address
could judge it; only its owner can find out cheaply, with a probe from a stranger.

**Reserve slots.** A claim to have no peer costs nothing, and discovery.md shows that each eviction moves links towards a party. The reserve therefore
displaces nobody. It is a second dial after a grant, so that a link is still accepted or refused once, at its start.

**Introductions.** The prototype listed a refusing node's neighbours and let one of them take the refused dial's outbound slot. A party fills the
neighbours of full nodes, which is the probable reason why it isolated 5 nodes instead of 1; its other four failures were the new message. Here a walk needs
no list, the target consents before any packet is sent, and the link takes an inbound slot.

On 40 processes behind nftables NATs with a firewall, 80% unreachable, newcomers had 8 peers after 2.5 to 8.1 s in two runs. **Without the firewall the check still
fails:** those nodes get about 6 peers. Low TTLs do open such a NAT in a test of two namespaces, and longer intervals between them changed nothing. The
connection table showed the cause: after one collision, Linux gives the new port to all later flows, while old links keep the old one. The model lacked
that and passed. With it, and 90% of such NATs, 1,000 peer managers have a median of 6 peers. Naming the port of the latest flow cut the late newcomers of a
mesh of 200 from at least three to one of ten.

## Hostile parties

Peer managers, 30% of the identities, seeds 101 to 103. Cells are the worst share of nodes with a correct majority.

| Party | 110 nodes, 16 subnets | 300, 45 | 300, 16 |
| --- | --- | --- | --- |
| Silent | 100% | 99.5% | 100% |
| Silent, and abuses reserve slots and walks | 100% | 99.5% | 100% |
| Relays | 39% | 37% | 100% |
| Relays and abuses | **0%** | **0%** | 98.6% |

The last party adds 12 to 16 links to each node, and the mean of correct links stays at 5 to 6. No reserve can tell it from nodes behind NAT.

Isolated samples with 300 nodes and 45 subnets, summed over six runs, were 6 before and 30 with reserve slots: a restarted node left its borrowed links
after the party had filled its other slots. Counting no borrowed link towards its own dials gave 7, and a later commit 21. One node can give six samples,
so **a regression is not excluded**; it needs many more seeds. With 110 nodes, variants of 90 seeds each lay between 22 and 45 without a clear order.

With five of seven correct nodes behind NAT, a silent party left 87 to 95% with a majority, because failed introduced peers were not replaced. That is
fixed, but was checked only with four of seven, on five seeds. Before that fix, a relaying party that abuses both isolated about 8% of the samples with 45 subnets, and had
the majority at 90% of the nodes in two of three runs with 16 dense subnets. 0.5.0 was not measured in that setting.

### Closing the reserve to a party

The wrong guess above was that no reserve can tell a party from nodes behind NAT. It cannot for one link, but slots are scarce only if unreachable subnets outnumber
the reachable ones, and a party cannot invent subnets. 110 peer managers, 16 subnets, a party that relays and abuses. The share is the mean of each seed's worst sample.

| Change, each including those above | Seeds | Correct majority | Isolated samples per run |
| --- | --- | --- | --- |
| 0.5.0 | 30 | 41% | 0.37 |
| The open reserve | 3 | 0% | |
| It requires a low rank, with a limit that rises with U/R | 3 | 38% | 0 |
| (A borrowed link stays until four chosen ones replace it) | 16 | 38% | 1.44 |
| (Public nodes make no offers; rejected, and not included below) | 16 | 34% | 0.56 |
| A stranger's dial outweighs false probe replies | 16 | 39% | 0.75 |
| The 11th and 12th slot require a low rank | 30 | 48% | 0.23 |
| Without the rule for borrowed links, which left 13 peers in healthy meshes | 30 | 48% | 0.37 |

Without abuse, the last row has 61% and 0.17. The cost is the join time of 1,000 peer managers, as p95 on two seeds: 2.3 and 2.0 s became 4.7 and 4.0 s with 70%
unreachable, and 4.6 and 3.2 s became 5.1 and 4.5 s with 90%. While U counted only requests, the latter were 8.4 and 33.5 s. Counting requests for an hour opened
the seed's reserve to the party, because every node asks it at the start. A restarted node behind a NAT can take a former peer's redial for a stranger's, and then
reports `public` until its second test.

A silent party held half of the links of restarted nodes behind NAT, in 12 node samples of 8 runs. Ignoring the walks of failed peers left 7. The cause was that
four suspects among eight peers blocked every introduced replacement; without that rule for a node's own requests, 1 was left.

With 300 nodes and 45 subnets, three runs of the final code had 6 isolated samples, and 0.5.0 had 4.

### A party that hides its identities

It left fewer correct majorities than on 0.5.0. The wrong guess was that the reserve was to blame. Peer managers, seeds 101 to 103, the worst sample:

| Variant | 110 nodes, 16 subnets | 300, 45 | 300, 16 |
| --- | --- | --- | --- |
| 0.5.0 | 76% | 79% | 92% |
| Before | 71% | 62% | 84% |
| (The party asks for no reserve slot) | 78% | 68% | |
| (The party starts no walk) | 87% | 81% | |
| (Public nodes make no offers) | 86% | 81% | 91% |
| **They make none once they have 8 peers** | **84%** | **80%** | **92%** |

The released code has 86, 78 and 91%, on these and on three fresh seeds. One node of 210 is half a point.

One walk tries up to four nodes, and a link may start four walks per second, so the party found each free slot first. The earlier trial of this rule had used the party that advertises its
addresses, whose links come mostly from the correct nodes' own dials. That party now leaves 53 and 43% instead of 40 and 38%, and one on TCP 95 to 99% instead of 82 to 87%.
The join time of 1,000 peer managers, as p95 on two seeds, went from 9.5 and 12 s to 6.3 and 9.3 s with 70% unreachable, and from 4.3 and 4.1 s to 4.6 and 5.7 s with 90%.

## With 4% of the nodes on TCP

1,000 whole simulated nodes, one seed each, before the changes of the next section. No node was isolated in the first two rows.

| Scenario | t95, ms | t95 of the TCP class, ms | 4 peers, p95: formation / restart |
| --- | --- | --- | --- |
| `open-network.toml` | 531, 541, 558, 540, 577 | 1,146 to 1,226 | 6.8 / 3.9 s |
| `open-network-90.toml` | 663, 698, 655, 631, 700 | 769 to 1,412 | 21.5 / 4.2 s |
| `open-network-capacity.toml`, only the first block | 5,511 | | |
| Its configured reference, the same, with another producer of a like uplink | 5,081 | | |

With 256 MB, one seed on later code took 3,647, 3,173 and 3,095 ms. The last two producers also published on the configured graph, in 2,894 and 2,837 ms, so discovery costs 9 to 10% and the
limit rises by 10 to 11% too. The first was behind a symmetric NAT with five peers, and every node was half a second later. The ratio of two runs therefore depends mostly on their producers.
A fresh seed on the released code took 3,055, 3,095 and 3,428 ms against 2,742, 2,739 and 2,670, with other producers: 1.13 times in the median. The slowest producer had 8 peers, the others 9 and 12; it was not traced.

## Linux NATs without a firewall

A node cannot see its port change after a collision, so it must avoid them. The sender of a packet knows where it may have reserved a port. 40 peer managers, 80%
behind such NATs, 12 seeds:

| Change, each including those above | Peers: p10, median | Newcomers without 8 peers after 30 s |
| --- | --- | --- |
| Before | 5.3, 7.5 | 39% |
| No offer to a recently contacted address, and no probe of a contact; a reused flow does not set the port | 5.8, 8.2 | 11% |
| (Introduced peers report the port too; rejected) | 5.8, 7.7 | 6% |
| A NAT that has once shared a port is not symmetric | 6.1, 8.4 | 8% |
| A walk names the nodes that must not answer; a declined offer is still punched | 6.2, 8.3 | 3% |

On 40 processes behind nftables, five of five newcomers failed with the third row. With the last, three of three had 8 peers within 17 s, and in a second run after 2.6 to 7.4 s.
The remaining reservations come from dials of a newcomer's address before its first test. A socket of its own for each introduction would avoid all of them, and was not built.

## Newcomers to a small network

On 40 processes behind nftables, a newcomer stayed at 7 peers. Nodes closed surplus links only above 10 peers, but their 11th slot requires a low rank, so the network filled up at 10. With 43 peer
managers, 80% unreachable, 80 seeds and three newcomers each:

| Change, each including those above | Without 8 peers after 30 s: with, without a firewall | Mean peers | Closes per node and hour |
| --- | --- | --- | --- |
| Before | 18%, 6% | 9.4, 8.9 | 13, 15 |
| Public nodes with 8 peers make no offers | 12%, 7% | 9.4, 8.9 | 13, 14 |
| **A node closes a link that it has requested at 10 peers** | **1%, 5%** | 9.2, 8.7 | 18, 22 |

**Newcomers that can only dial are still short of peers.** Four of nine without UDP had 1 or 2 after 15 to 30 s. A trace of the reserve showed U between 8 and 22 and R about 21, where the truth was 32 and 8: a
public node counts only the subnets that have dialled it, and its book keeps the addresses that nodes advertised before their first test. Both errors fade as it makes and receives dials. Counting only confirmed addresses
would also open the reserves of a young node to a party, so it was not built.

## A start on an overloaded host

150 processes on three cores, 50 starts per second, scale 64. Each row is one run on a busy machine, and the state is bistable.

| Change, each including those above | Isolated | 4 peers, p95 | Handshakes: completed, failed | t95, s |
| --- | --- | --- | --- | --- |
| Before | 0 | 48 s | 17,951, 6,434 | 6.9, 5.2, 5.5 |
| No inbound handshake while a step has waited 150 ms | 30 | Never | 12,191, 20,413 | 69, 55, 39 |
| An overloaded node runs two dials at once, and none by choice | 0 | 25 s | 9,143, 458 | 4.2, 3.5, 3.7 |
| No capacity probe on a link that either end may still refuse | 0 | 28 s | 8,358, 324 | 3.6, 3.8, 3.4 |

The first change alone was worse, probably because refused clients repeat their dials; the second was not run without it. The last gained nothing here. In one
simulation of 150 nodes at scale 1, it came with 14% fewer bytes during the first block, probably from probes that had finished by then.

## One subnet

The limit of 3 links is lifted while a node finds no further subnet, which replaces the sole-subnet rules. Alone, that left simultaneous starts of 100 and 200
nodes split for 120 and 305 s of 600. A larger book for the subnet did not change that. The cause was the limit of one refused link per subnet. No
mesh of 5 to 32, 100 or 200 nodes now splits.

## A restart of the whole network: 24 processes, until all are ready

| Change, each including those above | Time |
| --- | --- |
| 0.5.0, and with reserve slots | 81 s |
| A trial takes no slot: 39 instead of 180 accepted links in 75 s | 60 s |
| No wait for a seed that has refused the node | 80 s |
| No optional close for 20 s after a restart | 15 s |

Any one close restarts the termination detection, so fewer closes gain nothing reliably. First starts and staggered restarts still took up to 78 s, so
the hold now lasts until the node has caught up. The 24 processes then took 2.8 s, and 30 without delay 1 to 3 s, also with restarts spread over 11 s.

## Paths

A stale DNAT entry cut a node off for over 150 s, and now for 10 s. Pausing the redials for the kernel's 120 s was rejected by argument. Only a copy of the
ClientHello uses the temporary port, so a link still prefers the listening one. A moved link is found by trial decryption, which saves a connection ID in
every packet. Five port changes cost five handshakes before, and now none.
