# A party that relays correctly can hold most of a node's links (open)

**Found by** the simulations of discovery.

**Symptom.** A party has 30% of the identities, one or two in each subnet, and answers audits. Most correct nodes end with a
majority of its links, and a few restarted nodes have no correct peer until they replace a random link. No block was missing in
those runs, and the majorities return once the party withholds.

**Cause.** Such a party is indistinguishable from correct nodes behind NAT, for which the free inbound slots exist.

**Attempts.** [discovery.md](discovery.md#a-party-that-passes-its-audits) has eight admission rules and two further designs. The best
reached 88%, and lets a party that can choose its subnets take all outbound links of one node. Ending the
[repeated evictions](bug-repeated-rank-eviction.md) does not restore the majorities either.

Three more rules ran on the test's mesh for six minutes, with seeds 101 to 103. Each allows one link per subnet.

| Rule | Unreachable, of 462 node samples | Last majority |
| --- | --- | --- |
| Unchanged | 0, 2, 0 | 39 to 43% |
| All dials after a first refusal follow the ranks | 0, 0, 0 | 38 to 49% |
| Dials, and inbound links beyond eight peers, need a rank below 1/4 | 0, 0, 0 | 61 to 69% |
| The same below 1/8 | 0, 0, 0 | 70 to 86% |

None reaches 99%. Each also ends the random dials, so a party that can choose its subnets would get up to eight times its share of one node's
dials, or more with the first rule. Two unreachable samples are too few to show a gain that outweighs this, so none was kept.

**Test.** `Discovery.KeepsCorrectMajoritiesAgainstSparseIdentitiesThatRelayCorrectly` is expected to fail.
