# A network within one public subnet splits (open)

- **Found by:** An independent test of networking.
- **Symptom:** 3 of 24 and 2 of 16 correct nodes were linked only to each other. They were ready,
  and lacked the seed's block after 400 s.
- **Cause:** A subnet gets 3 links, one of them outbound. Nodes that the seed refuses use that one
  on each other, and the periodic random dial then has no candidate.
- **Status:** Open, and no fix has been tried. More links would break the limit for each subnet.
  More outbound links within it would probably leave no slot for newcomers. The next step is to let
  the random dial replace the subnet's outbound link if no other subnet is known.
- **Test:** `SubnetLimitTest.ANodeThatKnowsOneSubnetStillMakesRandomDials`, expected to fail.
