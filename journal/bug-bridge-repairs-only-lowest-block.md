# A lost side block stopped the bridge's repair of the main chain

- **Found by:** an independent test of the bridge's repair.
- **Symptom:** The only relay with a main-chain block lost its file, and that of a lower side block which its
  native node lacked. Peers' nodes got no later block.
- **Cause:** The bridge parsed the `chain_gap` warning, which names only the lowest damaged block.
- **Fix:** A separate thread searches the relay's blocks when `damaged_blocks_total` or `pool_epoch` changes,
  until it has found `unrepaired_blocks` of them. It retries those that it could not restore.
- **Cost:** Requests for the metrics every 2 s. A search reads every block above the lowest damaged one.
- **Test:** `test_lost_side_block_prevents_no_repair_of_the_main_chain` and
  `test_block_in_another_encoding_prevents_no_other_repair`.
