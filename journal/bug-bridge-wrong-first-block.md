# A publisher with a wrong `--base-height` stops the correct ones on a new chain (open)

- **Found by:** an independent test of the clients; a regression from the fix in `bug-bridge-base-height.md`.
- **Symptom:** A correctly configured bridge publishes nothing, and logs that its `--base-height` contradicts
  the relay's chain. `blockrelay reject` of that chain's first block is the remedy.
- **Cause:** Only the relay's first block records the base height, so a bridge cannot tell which value is wrong.
- **Fix:** None. The base block's ID must become part of the chain's identity, which changes deployed chains.
- **Test:** `test_chain_with_a_wrong_base_height_does_not_stop_a_correct_publisher` in
  `tests/system/test_bitcoin_bridge_verdicts.py`, an expected failure.
