# A party that relays correctly can hold most of a node's links (open)

**Found by** the simulations of discovery.

**Symptom.** A party has 30% of the identities, one or two in each subnet, and answers audits. Most correct nodes end with a
majority of its links, and a few restarted nodes have no correct peer until they replace a random link. No block was missing in
those runs, and the majorities return once the party withholds.

**Cause.** Such a party is indistinguishable from correct nodes behind NAT, for which the free inbound slots exist.

**Attempts.** [discovery.md](discovery.md#a-party-that-passes-its-audits) has eight admission rules and two further designs. The best
reached 88%, and lets a party that can choose its subnets take all outbound links of one node. Ending the
[repeated evictions](bug-repeated-rank-eviction.md) does not restore the majorities either.

**Test.** `Discovery.KeepsCorrectMajoritiesAgainstSparseIdentitiesThatRelayCorrectly` is expected to fail.
