# Discovery

## Problem

From one seed, a node must find and keep 8 to 12 peers. The range is narrow: a newcomer that dials 8 nodes uses 16 link ends and
contributes only 12, so a network that only adds links fills up. Nodes above 10 peers therefore close surplus outbound links.
docs/peers.md has the rules.

## Low-latency slots

`peers_bench --benchmark_filter=relay_blocks` simulates 200 whole nodes at scale 16 with `rtt_model = "regions"`. They discover
each other from one seed for 3 minutes and then relay 8 blocks. `form_mesh` runs only the peer managers, for 10 minutes.

| Slots | Mean t95, ms, seed 1 / seed 2 | p95 of the shortest one-way path, ms, 100 / 1,000 nodes |
| --- | --- | --- |
| 0 | 621 / 660 | 143 / 161 |
| 1 | 571 / 633 | 143 / 155 |
| **2** | 564 / 616 | 144 / 155 |
| 3 | 559 / not measured | 145 / 155 |

Two slots gain 7 to 9% of t95. A third gains 1% more, but takes an inbound slot and raises the mean peer count from 10.1 to 10.6.

The wrong guess was that the slots would shorten paths by over 10%. The mean path shrank by 3%, because RTTs add up along the
ring and a random graph is already close to the 125 ms minimum for its far side. t95 gains far more than the paths do, probably
because subscriptions cost round trips to direct peers; this was not measured separately.

## Formation

In `form_mesh`, 95% of the nodes have 8 peers after 3 s with 100 nodes and after 8.5 s with 1,000. With 30% of 100 nodes behind
NAT it takes 22 s. With 50% the slots run out and the worst node has 4 peers; with 70% some have none.

100 real processes on loopback, on two overloaded cores, all had 8 or more peers 32 s after the last had started. (A sweep that
ended at 30 s still found a node without any.) One block reached the survivors directly after the seed and 19 other nodes were
killed, and about 30 s later every survivor had 8 to 12 peers again.

## Faults found

- A full seed was redialled every 30 s by every node, which would cost it 270 handshakes per second with 8,000 nodes. A node
  that has enough peers now waits 10 minutes.
- Judging a peer by the time since its last announcement would close good peers at the first block after a long pause in
  production. A peer must now also miss four periods of activity.
- A peer that had reconnected during a long back-off kept the old redial time when its link ended again.

## One party with many identities

**Problem.** Three subnets could take every inbound slot, and sixteen could fill an address book. In the mesh test, 30% of 300
identities lie in 16 subnets. Each dials two nodes per second and keeps every link, while 5% of the correct nodes restart
per minute. In the second variant, only one identity per subnet dials a given node. Cells are the share of correct nodes
with a majority of correct links, after 1 and 4 minutes of churn.

| Design | All identities dial | One per subnet |
| --- | --- | --- |
| Version 0.2.0 | 71%, 38% | 72%, 48% |
| Book limits and choices per subnet; dense subnets share 3 links; eviction | 89%, 100% | 74%, 74% |
| **Also sample 8 random nodes' addresses after each new inbound peer** | 100%, 100% | 100%, 100% |

In the middle row the party still reported its own addresses in both variants, which helped the defence.

A limit per subnet cannot suffice, since 16 subnets fill 8 slots with one link each. Nor can every node keep more outbound than
inbound links. What distinguishes the party is its number of identities per subnet. The wrong guess was that a node's book would
show that number: a full node dials nobody, so it learned no addresses. Rejected by argument: accepting only a secret random
sixteenth of all subnets, which multiplies correct nodes' handshakes by 16.

Subnets of cloud providers are dense too. The limit therefore yields below 8 peers; their nodes tend to have fewer peers.

**Refused nodes.** Never passing on their addresses raised the formation time of 100 nodes from 3 to 33 s, because they are the
ones with free slots. Passing them only to other refused nodes gives 3.5 s.

**At scale** (`resist_many_identities`, seeds 2 and 3, six samples). With 1,000 nodes the worst sample is 99.7%, and correct links
connect all correct nodes. With 8,000 nodes and one dialling identity per subnet, the worst samples are 98.8 and 98.5% and the last
99.7 and 99.6%; 46 and 34 of 33,600 node samples had no such path. The other variant did not finish in 15
minutes. Formation of 1,000 nodes now takes 14 s instead of 8.5.

The cause, found by reading: a node whose seed was busy knew only the nodes that had dialled it, and filled its outbound slots with
them. It now replaces those links when the seed answers. With that change alone, seed 2 has a worst sample of 99.1% and no
unreachable node.

**Whole nodes** (`relay_despite_many_identities`: scale 16, five blocks, seed 2, both variants). The party announces blocks but
withholds their data, and reports addresses correctly. Majorities are sampled at the end.

| Nodes (identities per subnet) | Correct majority | Blocks missing at correct nodes | Worst t95, ms |
| --- | --- | --- | --- |
| 1,000 (19) | 100% | 0 | 992, 955 |
| 300 (5 or 6) | 100% | 0 | 919, 941 |
| 110 (2) | 1% | 102, 55 | Never |
| 110, with `experiments/data_eviction` | 1%, 8% | 0 | 2,656, 2,062 |

Two identities per subnet are not dense, so 27 and 21 of 77 correct nodes lost every correct link. No node lacked a block beside a
correct holder. The experiment lets a newcomer evict a peer that supplied no data, and dials further peers while announced blocks do
not arrive. It was rejected because it raised the mean t95 without an attack from 682 and 390 ms to 701 and 584
(`relay_from_one_producer`), probably because correct downstream peers supply no data either. Its further dials alone are untried.

## Near peers for a producer

Giving every possible producer more outbound links would exhaust the network's inbound slots, so only a recent one gets them. Mean
t95 in ms (`relay_from_one_producer`, 300 simulated nodes, scale 16, the stream of version 0.2.0), for four seeds:

| Further low-latency slots | t95 |
| --- | --- |
| 0 | 722, 555, 730, 526 |
| **6** | 744, 470, 537, 477 |

## Audits and link ranks

**Problem.** Version 0.3.0 had three faults. An announcement kept a slot, so a party that withheld data kept all of them. Any peer
could start the periods in which the others counted as inactive. And once a party had filled the inbound slots, a restarted node's
dials succeeded only at that party. With 110 whole nodes and 16 subnets, at most 4% of the correct nodes ended with a correct
majority, and 21 to 262 blocks were missing. With 300 nodes and 45 subnets, none did, and 541 were missing. Reading found a fourth
fault: invented addresses could make a correct peer's subnet dense, and so have it evicted.

### Audits

`experiments/data_eviction` had failed because correct downstream peers deliver nothing. Requesting one transaction that the node
already has separates them from withholders, and needs no new message. Alone it settles every party that supplies nothing. The cells
are the worst of six samples of `resist_many_identities` (300 peer managers, 45 subnets, seed 2):

| Variant | Correct majority |
| --- | --- |
| Audits, penalties and ranks | 99.5% |
| Without ranks | 99.0% |
| Without the penalty for an evicted suspect's subnet | 98.6% |
| Three suspect links instead of two (on the reserved-slot prototype, against 99.5%) | 98.6% |

Whole nodes still fell to 98.1%, probably because 45 subnets took turns at a restarted node's free slots, each for the 5 s of its
first audit. Refusing a newcomer that would put the audited peers into the minority gave at least 99.5% in four runs.

### A party that passes its audits

Such a party looks like correct nodes behind NAT, so no local rule can deny it the slots that exist for those. The prototypes ran on
the same mesh with a party that relays correctly. Unreachable nodes are summed over six samples of 210 correct nodes.

| Admission at a full node | Unreachable | Last majority |
| --- | --- | --- |
| None | 58 to 65 | 30% |
| A reserved slot: a lasting newcomer evicts the worst peer, once per subnet and hour | 68 | 1% |
| Also evict at once, for up to three newcomers | 38 | 5% |
| A reserved slot, and a refusal uses up the subnet's eviction | 18 | 12% |
| Also do not dial subnets that have dialled this node | 10 | 31% |
| The same with five / six outbound slots | 0 / 3 | 44% / 16% |
| The same with four, admitting one newcomer in eight | 1 | 43% |
| **Ranks for eviction, and for dials after a refusal** | 0 | 40% |

The wrong guess was that admitting newcomers helps. Each evicted correct node dials again, and the party accepts every dial and
evicts nobody, so each eviction moves links towards it. Avoiding subnets that had dialled made a slowly dialling party stronger (21%
against 25%). With five outbound slots and the reserved slot, a mesh with 30% of its nodes behind NAT never reached 8 peers. Faster
rotation after a start doubled the unreachable nodes, and closing surplus links more slowly changed little.

A secret lottery at the accepting node cannot work either, because every refusal sends the dialling node towards the party. The
rank is public, so the dialling node skips the refusals. With 110 peer managers and 30 seeds, 8 of 13,860 node samples were
unreachable, against 923 in version 0.3.0. Leaving the low-latency trials unranked gave 15.

`experiments/peer_slots` has two alternatives, rebuilt on the final code (110 peer managers, 16 subnets, seeds 101 to 103):

| Design | Unreachable | Last majority | Formation with 30% behind NAT |
| --- | --- | --- | --- |
| **Chosen** | 0, 1, 0 | 34 to 40% | 51 s, shortly before the final code (0.3.0: 30 s) |
| `reserved_slot.patch` | 4, 0, 0 | 38 to 44% | 40 s |
| `ranked_links.patch`: every link follows its rank | 0, 0, 0 | 74 to 88% | 109 s |

Ranking every link is best against this party, and still misses 99%. Even a uniform choice of 10 subnets gives a party with 17% of
them half of the links at 1.7% of the nodes. It was rejected by argument: a party that can choose its subnets would get all
outbound links of one target.

### Results on fresh seeds

docs/peers.md has the majorities of the 30 whole-node runs (seeds 101 to 103), which used the stream of version 0.3.0. The target of
99% is **missed** while a party with two identities per subnet relays correctly. The three such runs with 45 subnets had 2, 3 and 9 of
1,470 node samples without a correct peer, and no other run had any. With 8,000 peer managers (seed 101), the worst sample was 100.0%
against a party that supplies nothing and 99.6% against one that relays, with no unreachable node.

| Without faults | 0.3.0 | Now |
| --- | --- | --- |
| `relay_from_one_producer`, mean t95 in ms, seeds 1 to 4 | 682, 390, 507, 507 | 593, 391, 490, 442 |
| `relay_blocks`, seeds 1 and 2 | 518, 579 | 491, 560 |
| 300 nodes with public addresses (`absent`), seeds 101 to 103 | 450, 487, 503 | 427, 439, 497 |
| Their closes per node and hour, in minutes 3 to 7 | 17, 21, 20 | 15, 16, 15 |

After half an hour, `measure_link_churn` counts 11 closes per node and hour.

With `tools/check_discovery.py --fill-slots` on 100 processes, the restarted node had three correct peers after 0.4 and 1.0 s. That
check does not separate the versions: 0.3.0 took 0.3 and 4.7 s, probably because a script refills freed slots too slowly.

A review on processes found that ranks evicted nodes without discovery, private producers among them. They deliver
little, so they were the first victims, and they can dial nobody else. The oldest of them now keep half of the slots.

**Left.** A preferred subnet can reconnect and evict again whenever the node is full; the victim is the newest peer until that has
delivered data. A sample or a trial with a preferred rank evicts a peer as well, because a dial does not state its purpose.
