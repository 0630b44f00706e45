# The example ledger exited on a side block whose parent was pruned

**Found.** An independent test of the clients wiped a relay with retention, beside a peer with a side branch.
The ledger reported a missed block at most of its starts.

**Cause.** It treated every unknown parent as a gap, before it checked for a competitor.

**Fix.** Only a block more than one height above the ledger's tip is a gap. Any other block that does not
extend the tip is rejected.

**Cost.** None.

**Test.** `test_ledger_rejects_a_side_branch_whose_start_is_pruned` in `tests/system/test_example_ledger.py`.
