# The parts of an erased draft stayed in memory without a charge

**Found by** a review of the draft limits. A reconstruction keeps the parts that it has matched, for up to 120 s, so a
producer that abandoned its drafts could exceed `max_draft_bytes`.

**Cause.** Erasing a draft released the charges of all its parts.

**Fix.** A part records the reconstructions that have taken it, and stays charged to its producer until the last one ends.
Ending those reconstructions instead was rejected: a rebuilt draft is matched with its predecessor, which is then abandoned.

**Cost.** A rebuilt draft that does not fit the producer's share beside its predecessor may lose a part, and its block is then fetched.

**Test.** `PartOfAnErasedDraftIsChargedWhileAReconstructionHasIt`.
