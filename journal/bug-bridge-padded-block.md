# Bridges disagreed about a block with a trailing byte

- **Found by:** an independent test of the bridge on real `litecoind` processes.
- **Symptom:** A bridge whose node lacked the block accepted the copy and built on it. One whose node had it
  from gossip rejected the copy and all its descendants.
- **Cause:** `submitblock` ignores trailing bytes, but after `duplicate` the bridge compared bytes with
  `getblock`.
- **Fix:** `copy_check.py` runs after every result that stores a block. Unless the bytes equal the node's
  complete block, it checks the Merkle root, the witness commitment and the extension block.
- **Cost:** Two `getblock` calls after each submission. `bug-bridge-extension-block.md` covers a node that does
  not return the extension block.
- **Test:** `test_copy_that_submitblock_accepts_is_accepted_with_and_without_gossip` in
  `tests/system/test_bitcoin_bridge_verdicts.py`.
