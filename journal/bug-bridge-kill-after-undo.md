# A kill between the bridge's undo and the refetch left an invalid block held (partly open)

- **Found by:** a reading of the fix in `bug-bridge-undone-rejection.md`; the tests below reproduced it.
- **Symptom:** The relay fetched a rejected invalid block again and kept it.
- **Cause:** The bridge undid every rejection that might be a copy's, and only its memory could restore one.
  The interval lasts until a peer supplies the block. A refetched side block also has no event, and was
  examined only if the node lacked the block in its `extra`.
- **Fix:** The bridge computes the IDs of the copies before the undo. It undoes another rejection only if the
  node knows no competing block at that height, so the node has no mark that would prevent a new verdict.
  The periodic scan examines every recent unchecked side branch.
- **Cost:** One `getchaintips` call for such a height. Beside a competing block, a rejected copy in another
  encoding, or of a block that the node does not return whole, needs `reject --undo`; the bridge logs that.
- **Open:** A kill in the interval still ends an operator's rejection of a *valid* block that the node has never
  seen. A complete fix needs the relay to keep and return a rejected block's `extra`.
- **Test:** `test_restarted_bridge_keeps_the_rejection_of_an_invalid_block` and
  `test_unidentified_block_is_rejected_again_after_its_undo` in `tests/system/test_bitcoin_bridge_verdicts.py`.
  `test_kill_after_an_undo_keeps_the_rejection_of_a_valid_side_block` is expected to fail.
