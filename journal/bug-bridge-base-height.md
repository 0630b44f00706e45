# One start with a wrong `--base-height` rejected the whole chain

- **Found by:** a reading of the bridge's code; the test below reproduced it.
- **Symptom:** The relay's first block was rejected with all its descendants, and nothing undid that.
- **Cause:** A durable verdict depended on a local option.
- **Fix:** The verdict no longer uses the option. If the relay's chain contradicts its default, the bridge keeps
  submitting, publishes nothing and logs the correct value.
- **Cost:** A block at height 1 with another native parent is kept; see `bug-bridge-wrong-first-block.md`.
- **Test:** `test_wrong_base_height_rejects_and_publishes_nothing` in
  `tests/system/test_bitcoin_bridge_verdicts.py`.
