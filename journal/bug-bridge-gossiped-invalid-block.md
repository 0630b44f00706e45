# The bridge never rejected an invalid block that its node saw first (partly open)

- **Found by:** an independent test of the clients; a regression from the `reconsiderblock` fix.
- **Symptom:** A block with `bad-cb-amount` stayed the relay's tip, and the log advised `reconsiderblock`.
- **Cause:** `submitblock` answers `duplicate-invalid` after both a consensus failure and `invalidateblock`.
- **Fix:** The bridge proposes the block with another nonce to `getblocktemplate`, which validates it again.
- **Open:** The node validates only a child of its best block. Any other marked block stays deferred and held.
  Litecoin Core 0.21 keeps one flag for both causes. For a valid and an invalid marked sibling of its best block,
  the answers of `submitblock`, `submitheader`, `getblocktemplate`, `getchaintips`, `getblock`, `getblockheader`,
  `getblockstats` and `getchaintxstats` differed only in the blocks' own fields.
- **Failed attempts:** Rejecting such a block, as 0.4.0 did, passes the first test below but fails the second: it
  rejects a valid block. `getblockstats` would show by the undo data that a block was once connected, but refuses
  every block outside the best chain.
- **Cost:** One more upload and validation for a marked block.
- **Test:** `test_invalid_block_that_the_node_saw_first_is_rejected` (the case with a competitor is an expected
  failure) and `test_valid_block_that_invalidateblock_marked_is_deferred` in
  `tests/system/test_bitcoin_bridge_verdicts.py`.
