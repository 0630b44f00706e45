# A peer that is catching up ends the bridge's wait for existing copies (open)

- **Found by:** a reading of the fix in `bug-bridge-wiped-relay.md`; the test below reproduced it.
- **Symptom:** A wiped relay knows no peer, and the first peer to connect is wiped too. The bridge publishes a second
  chain of copies at once. With `--finality-depth`, that can split the relays.
- **Cause:** The relay is ready, and has read that peer's whole log. `GET /v1/peers` does not report the peer's readiness.
- **Fix:** None has been tried. That list needs a field from the peer's `sync_depth`. Without it, the bridge cannot
  distinguish this state from a new network. A relay with a `peer` entry is unready instead, so its bridge waits.
- **Test:** `test_peer_that_is_catching_up_does_not_end_the_wait`, an expected failure.
