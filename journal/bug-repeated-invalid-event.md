# A checkpoint change repeated an `invalid` event

**Found by** a review of the index.

**Symptom.** A block got a second `invalid` event when a checkpoint with a wrong height was replaced and then used again.

**Cause.** Revoking the verdict erased the row's `outcome_sequence`, its only record of the event.

**Fix.** The row keeps that number, and the same verdict then changes only its state. It costs nothing measurable.

**Test.** `test_returning_checkpoint_repeats_no_invalid_event`.

## Two related suspicions that are no bugs

- A block can be finalized after an undo and before it is fetched again. It has been delivered, which is all that the request
  needs, and finality does not refuse a block that was held before (`test_block_that_is_finalized_before_its_return_can_be_imported`).
- The import of such a block skips the producer set and the finalized height. So does its fetch, and for the same reason: both
  checks apply to new blocks, and the ID proves that the contents are those that once passed them.
