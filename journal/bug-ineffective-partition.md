# The testnet accepted a partition without any effect

- **Found by:** An independent test of networking.
- **Symptom:** A partition with `duration_s = 0` gave exit status 0 instead of 2, and exempted slow
  blocks from promise 5.
- **Cause:** The only check was that the fault selected a running node.
- **Fix:** A partition or pause without duration, and a partition that selects every node, fail the
  run.
- **Cost:** None.
- **Test:** `test_ineffective_faults.py`
- **Not covered:** Dropped packets are not counted, so a short partition that no packet tries to
  cross still counts as effective.
