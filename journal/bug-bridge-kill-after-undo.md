# A kill between the bridge's undo and the refetch left an invalid block held

- **Found by:** a reading of the fix in `bug-bridge-undone-rejection.md`; the tests below reproduced it.
- **Symptom:** The relay fetched a rejected invalid block again and kept it.
- **Cause:** The bridge undid every rejection that might be a copy's, and only its memory could restore one.
  The interval lasts until a peer supplies the block. A refetched side block also has no event, and was
  examined only if the node lacked the block in its `extra`.
- **Fix:** The bridge computes the IDs of the copies, and undoes no other rejection, so it has none to restore.
  The periodic scan examines every recent unchecked side branch.
- **Failed attempt:** It also undid the others unless the node knew a competing block. A kill then still ended an
  operator's rejection of a valid block that the node had never seen.
- **Cost:** A rejected copy in another encoding, or of a block that the node does not return whole, needs
  `reject --undo`, as in 0.4.0; the bridge logs that.
- **Test:** `test_restarted_bridge_keeps_the_rejection_of_an_invalid_block`,
  `test_kill_after_an_undo_keeps_the_rejection_of_a_valid_side_block` and
  `test_rejected_copy_in_another_encoding_causes_a_message_whose_remedy_works`.
