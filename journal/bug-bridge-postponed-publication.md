# Frequent foreign blocks postponed publication indefinitely

- **Found by:** a reading of the bridge's code; the test below reproduced it.
- **Symptom:** With `--coinbase-tag` and other miners' blocks under 2 s apart, nothing was published.
- **Cause:** Each new best block restarted the only timer.
- **Fix:** Each height has its own due time.
- **Cost:** None.
- **Test:** `test_frequent_foreign_blocks_do_not_postpone_publication` in
  `tests/system/test_bitcoin_bridge_publishing.py`.
