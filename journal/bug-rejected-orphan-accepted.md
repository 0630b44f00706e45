# A rejected orphan was accepted once its parent arrived

**Found by** an independent test of the core.

**Symptom.** Importing the block got 201, although nothing was saved and a read got 410.

**Cause.** The working set assumed that each child of a recently delivered block has a later event, and so is in the set. A child that
was rejected earlier has none.

**Fix.** That assumption now applies only above all rejected heights.

**Cost.** Up to the greatest rejected or refused height, a header may need one index lookup.

**Test.** `test_rejected_orphan_stays_refused_after_its_parent_is_delivered`.
