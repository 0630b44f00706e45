# The bridge used a whole core beside a synchronising node

- **Found by:** an independent test of the bridge on real `litecoind` processes.
- **Symptom:** With the node below the relay's prune height, the processes were busy and nothing was logged.
- **Cause:** Every pending block walked its whole chain and resubmitted the lowest block twice per second.
- **Fix:** Only the lowest block of a chain is retried, with backoff and with `submitheader`, and its reason
  is logged once. The three processes then used 3% of a core.
- **Cost:** While neither chain changes, a retry can be 30 s late.
- **Test:** `test_node_below_the_prune_height_causes_one_message_and_no_repeated_upload` in
  `tests/system/test_bitcoin_bridge_verdicts.py`.
