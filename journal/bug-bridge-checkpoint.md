# A publisher beside a checkpointed relay never published a new block

- **Found by:** a reading of the bridge's code; the test below reproduced it.
- **Symptom:** Its blocks reached no other node.
- **Cause:** The search for a common block knew only held blocks, so it passed the checkpoint and ended at
  height 1.
- **Fix:** The search ends at the checkpoint or the pruned block, which becomes the parent.
- **Cost:** The relay lacks that block's `extra`, so the bridge trusts it unless a child's header contradicts.
- **Test:** `test_publisher_builds_on_the_checkpoint` in `tests/system/test_bitcoin_bridge_publishing.py`.
