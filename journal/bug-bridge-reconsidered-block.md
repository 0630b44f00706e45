# No block arrived after `invalidateblock` and `reconsiderblock`

- **Found by:** an independent test of the bridge on real `litecoind` processes.
- **Symptom:** The relay refused every later block, even after a restart of the bridge.
- **Cause:** `bad-prevblk` and `duplicate-invalid` only repeat the node's current mark, but caused a rejection
  that nothing undid.
- **Fix:** Those results defer the block. When the node's best chain has a block without a copy, the bridge
  undoes the rejections of its copies, which it knows from the relay's events.
- **Cost:** The relay keeps a block that the node had already marked invalid, and its descendants, until they
  are pruned. The bridge also undoes an operator's rejection of a copy.
- **Test:** `test_blocks_arrive_without_gossip_after_reconsiderblock` and
  `test_rejection_is_undone_once_the_node_accepts_the_block` in
  `tests/system/test_bitcoin_bridge_verdicts.py`.
