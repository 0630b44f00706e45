# The example ledger dropped or repeated a resubmitted transaction

**Found.** A reading of the code by an independent test, then reproduced. A line that was submitted again
after its execution was executed twice, unless its row was still in the pool.

**Cause.** Only the pool's primary key detected a repetition, and the row is deleted some time after the
execution.

**Fix.** `submit` also ignores an executed line, so its result does not depend on timing.

**Cost.** `submit` can no longer increment a counter twice.

**Test.** `test_resubmitted_transaction_is_not_executed_again` in `tests/system/test_example_ledger.py`.
