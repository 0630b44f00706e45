# A network within one public subnet splits

- **Found by:** An independent test of networking.
- **Symptom:** 3 of 24 and 2 of 16 correct nodes were linked only to each other. They were ready,
  and lacked the seed's block after 400 s.
- **Cause:** A subnet gets 3 links, one of them outbound. Nodes that the seed refuses use that one
  on each other, and the periodic random dial then has no candidate. A full node admitted nobody,
  and a book with 8 verified addresses of a subnet learned no further one.
- **Fix:** A node whose unconfigured peers share one subnet fills its 3 links, replaces one every five
  minutes, and lets a newcomer evict an inbound link of at least 5 s. Any address may displace one in
  the less trusted half of a full subnet's entries. The limits of 3 links and 8 entries are unchanged.
- **Result:** Before, all eight simulated meshes of 32 and 100 peer managers stayed split. Now meshes of 5 to 48
  are split for under 0.5% of the time, and for at most 25 s at once, in runs of 20 minutes.
- **Attempts:** Without the change to the book, 100 nodes were split for up to half of the time. One eviction
  per 2 or 10 s, a minimum age of 30 s, random intervals and rarer dials all left splits of 24 to 39 s. In 16 runs of
  600 s after 32 nodes had joined quickly, splits totalled 340 s with a minimum age of 10 s, and 6 s with 5 s.
  That is partly chance: with 5 s and dials twice as often, they totalled 182 s.
- **Open:** Two evictions can remove the last links of a few nodes, since no node knows its peers' other links.
  Four nodes that fill each other's slots wait for their seed or for the five-minute dial.
- **Cost:** Such a node closes 60 to 90 links per hour instead of none, so small networks that had happened to be connected
  now have transient splits too. A party within the subnet can evict its inbound peers. False reports can
  displace up to 4 of a full subnet's 8 verified addresses.
- **Tests:** `ANodeThatKnowsOneSubnetStillMakesRandomDials` and `SingleSubnetMesh.HasNoLastingSplit`.
  `SingleSubnetMesh.HasNoTransientSplit` is expected to fail.
- **Second fix:** The sole-subnet dials and evictions are deleted. The limit is lifted instead while no other subnet is available;
  see open-network.md. `SingleSubnetMesh.NeverSplits` replaces both of the tests above.
