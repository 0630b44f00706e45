# A restarted bridge undid the rejection of an invalid block permanently

- **Found by:** an independent test of the clients; a regression from the `reconsiderblock` fix.
- **Symptom:** Once the node had a valid block at that height, the relay fetched the invalid one again and
  kept serving it.
- **Cause:** After a restart, every rejected block was a possible copy. The node then answers
  `duplicate-invalid`, which only deferred the block.
- **Fix:** The bridge undoes only the rejection of a block whose ID it has computed from the node's block.
- **Failed attempt:** Restoring the rejection after the refetch did not survive a kill (`bug-bridge-kill-after-undo.md`).
- **Cost:** A rejected copy in another encoding needs `reject --undo`, as in 0.4.0.
- **Test:** `test_restarted_bridge_keeps_the_rejection_of_an_invalid_block` and
  `test_unidentified_block_stays_rejected_and_is_rejected_again_after_an_undo`.
