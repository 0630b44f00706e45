# The history checker accepted a history without one of the report's blocks

**Found by** an independent test of the testnet, which removed every record of the last block.

**Symptom.** `tools/check_history.py` exited 0, although `report.json` gave a t95 for that block.

**Cause.** `check_report` compared in one direction only.

**Fix.** A block with a t95 in the report must be in the history. This costs nothing.

**Test.** `test_detects_a_reported_block_that_the_history_omits`.
