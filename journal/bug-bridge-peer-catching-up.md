# A peer that was catching up ended the bridge's wait for existing copies

- **Found by:** a reading of the fix in `bug-bridge-wiped-relay.md`; the first test below reproduced it.
- **Symptom:** A wiped relay knew no peer, and the first peer to connect was wiped too. The bridge published a second
  chain of copies at once. With `--finality-depth`, that can split the relays.
- **Cause:** One peer's complete log counted as proof that no other copies exist. A peer's readiness would be no proof
  either: a wiped peer whose only peer is the wiped relay is ready at once, as in a new network.
- **Fix:** A peer ends the wait only if the backlog is at most `--finality-depth` and at most 100 blocks, so that no
  bridge with the same depth has finalized a copy of it. Each rise of the common block restarts the 20 s timeout.
- **Cost:** A longer backlog, also that of a new network, is published 20 s late.
- **Limits:** A shorter backlog can still be duplicated; the bridges then choose the lower ID. Holders that stay away
  for longer than the timeout still cause a second chain.
- **Test:** `test_peer_that_is_catching_up_does_not_end_the_wait`, `test_wait_lasts_while_a_peer_supplies_copies` and
  `test_wiped_peer_causes_no_long_second_chain_without_finality`.
