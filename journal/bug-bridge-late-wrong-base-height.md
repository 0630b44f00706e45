# A late publisher with a wrong `--base-height` stopped a finalizing miner

- **Found by:** an independent test of the tools; a regression from `bug-bridge-wrong-first-block.md`.
- **Symptom:** The miner published nothing more, and its bridge advised a new data directory.
- **Cause:** Finality made its relay refuse the other chain's first blocks, so the relay was unready while most peers
  followed that chain. The bridge took the chain for a second set of copies of its own.
- **Fix:** The bridge compares native and relay heights. It logs such a chain and keeps publishing.
- **Cost:** The bridge parses `not_ready_reason`. The relay stays unready until the peers are corrected, as in 0.4.0, and
  publication still waits while the relay reports a catch-up.
- **Test:** `test_late_publisher_with_a_wrong_base_height_does_not_stop_a_finalizing_miner`, which also fails if the
  bridge's pattern no longer matches the relay's text.
