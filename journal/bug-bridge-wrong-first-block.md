# A publisher with a wrong `--base-height` stopped the correct ones on a new chain

- **Found by:** an independent test of the clients; a regression from the fix in `bug-bridge-base-height.md`.
- **Symptom:** A correctly configured bridge published nothing, and logged that its `--base-height` contradicted
  the relay's chain.
- **Cause:** A bridge cannot tell which of two base heights is wrong, and let the first published block decide.
- **Fix:** An explicit `--base-height` decides. Chains with different base heights are separate branches of the
  relay, and each bridge builds on its own and logs the other. Only a bridge without the option waits.
- **Cost:** A publisher with an explicit wrong value publishes a second chain, as in 0.4.0. If it also finalizes
  that chain, its relay needs a new data directory. A publisher that relies on the default 0 still waits
  beside a wrong first block, until it is given `--base-height=0`.
- **Test:** `test_chain_with_a_wrong_base_height_does_not_stop_a_correct_publisher` and
  `test_corrected_bridge_leaves_its_chain_with_a_wrong_base_height` in
  `tests/system/test_bitcoin_bridge_verdicts.py`.
