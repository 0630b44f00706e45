# A restarted bridge undid the rejection of an invalid block permanently

- **Found by:** an independent test of the clients; a regression from the `reconsiderblock` fix.
- **Symptom:** Once the node had a valid block at that height, the relay fetched the invalid one again and
  kept serving it.
- **Cause:** After a restart, every rejected block is a possible copy. The node then answers
  `duplicate-invalid`, which only deferred the block.
- **Fix:** The bridge records each undone rejection, and restores it if the refetched block's `extra` is not
  the native ID that caused the undo.
- **Cost:** The relay serves the block until the bridge's next step. `bug-bridge-kill-after-undo.md` covers a
  kill in that interval.
- **Test:** `test_restarted_bridge_keeps_the_rejection_of_an_invalid_block` and
  `test_unidentified_block_is_rejected_again_after_its_undo` in `tests/system/test_bitcoin_bridge_verdicts.py`.
