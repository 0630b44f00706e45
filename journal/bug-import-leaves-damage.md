# An import left a damaged block damaged

**Found by** an independent test of the operator's tools.

**Symptom.** After a restart, importing a block whose file was damaged succeeded and wrote nothing. The next read got 503.

**Cause.** The damage mark is only in memory, and a repeated publish was answered from the index.

**Fix.** A repeated publish reads the stored list, and saves the block again if that detects damage.

**Cost.** Each repetition reads the block once.

**Test.** `test_import_repairs_damage_that_the_node_has_not_detected`.
