# The bridge published a second chain when its wiped relay refused the first copies

- **Found by:** an independent test of the tools, which removed an old key from `producer` and wiped a relay.
- **Symptom:** The bridge published and finalized the whole chain again, which split the relays permanently.
- **Cause:** Refused blocks do not count as missing, so the wait for the peers' blocks ended at once.
- **Fix:** The wait also lasts while the relay has undelivered blocks. The relay becomes unready within that time.
- **Cost:** If the node is ahead at a start, any undelivered block delays publication by 20 s. The bridge cannot see
  a chain of which the relay refuses every block.
- **Test:** `test_relay_that_refuses_the_first_copies_gets_no_second_chain`.
