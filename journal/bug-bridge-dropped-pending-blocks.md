# One RPC error dropped pending blocks

- **Found by:** a reading of the bridge's code; the test below reproduced it.
- **Symptom:** A block that failed once was never submitted if 100 deliveries followed it.
- **Cause:** An error discarded the pending blocks, and only the last 100 deliveries were repeated.
- **Fix:** Pending blocks outlive errors. The bridge also reads the relay's tip in every step, and its side
  blocks every 5 s.
- **Cost:** One listing of the side blocks every 5 s.
- **Test:** `test_failing_block_neither_holds_up_nor_drops_other_blocks` in
  `tests/system/test_bitcoin_bridge_verdicts.py`.
