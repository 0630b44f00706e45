# The API opened before recovered blocks were delivered

**Found by** the power-loss check, in 1 of 13 runs.

**Symptom.** Just after a restart, a repeated publish got 200 with `delivered` false, and its child got 409.

**Cause.** Recovery logs only `held`, and the engine delivered those blocks after the API had opened. An earlier change made a
repeated publish wait, but not the publication of a child, a read or a decision. After an index rebuild, those
contradicted what the ledger had been told before the restart.

**Fix.** `Relay`'s constructor returns when no delivery is due, or when that commit has failed, as on a full disk.

**Cost.** A start with waiting blocks takes one more commit for each 1,024 due deliveries.

**Test.** `test_recovered_blocks_are_delivered_before_the_api_opens`.
