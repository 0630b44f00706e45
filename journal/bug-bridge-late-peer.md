# A peer that connected just before the bridge's timeout did not prevent a second chain

- **Found by:** a reading of the fix in `bug-bridge-wiped-relay.md`; the test below reproduced it.
- **Symptom:** The bridge of a wiped relay published and finalized its own copies beside a connected peer's.
- **Cause:** The wait ended after 20 s unconditionally, and the relay is ready until it has read the peer's log.
- **Fix:** The wait continues while a connection is younger than 10 s, until 30 s in total.
- **Cost:** A silent or reconnecting peer delays a backlog by up to 10 s more.
- **Test:** `test_peer_that_connects_just_before_the_timeout_gets_limited_time`.
