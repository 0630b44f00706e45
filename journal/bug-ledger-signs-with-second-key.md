# The example ledger published second blocks at executed heights

**Found.** An independent test of the installed package, after a replacement of `producer_key` and a wipe of the relay.

**Cause.** The producer published its stored proposal for the height after the relay's tip, even if the ledger had executed
that height. With the same key that gives the same block, but the relay signed it with the new one.

**Fix.** The producer publishes only above the ledger's tip. Executed blocks are imported with their signatures.

**Cost.** None.

**Test.** `test_replaced_key_signs_no_second_block_at_an_executed_height` in `tests/system/test_example_ledger.py`.
