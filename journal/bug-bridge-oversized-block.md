# One 17 MB relay block stopped every bridge

- **Found by:** an independent test of the bridge on real `litecoind` processes.
- **Symptom:** The block was retried for ever, ahead of all others.
- **Cause:** The node closes a request above 32 MiB, and any RPC error restarted the whole loop at the same
  block.
- **Fix:** A block that `submitblock` cannot take is rejected by its size. Any other error defers only that
  block and its descendants.
- **Cost:** The bridge does not relay blocks above 16 MiB less 1 KiB, even to a node with a larger RPC limit.
- **Test:** `test_block_above_the_rpc_body_limit_is_rejected` in
  `tests/system/test_bitcoin_bridge_verdicts.py`.
