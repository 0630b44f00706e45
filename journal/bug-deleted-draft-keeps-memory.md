# Deleting a used draft released nothing

**Found.** An independent test of the clients deleted a draft for height 2 that a block at height 1 had used.
`draft_bytes` stayed unchanged on both nodes.

**Cause.** Abandoning a draft ends its deltas, so the deletion skipped that for a used draft, and nothing did
it later. It also gave up at the limit of the part rate.

**Fix.** The sender keeps deleted drafts in a list, and abandons each 10 s after its last use, retrying at the
rate limit.

**Cost.** A node that needs more than 10 s for the delta of a deleted draft fetches the block.

**Test.** `test_deletion_of_a_used_draft_releases_it_on_every_node` in `tests/system/test_draft_lifetime.py`.
