# A descendant of a rejected block was held

**Found by** a random fault test on seven processes, in 1 of 4 runs, and by a review of the disk rate.

**Symptom.** A node emitted `held` for a descendant of a block that its ledger had rejected, and served it. That
lasted until the headers between the two arrived, and for good if they were below the prune height.

**Cause.** Admission checked only the parent. A block whose parent was unknown was saved, and the log reader never
requests headers below the prune height.

**Fix.** Once a node has rejected any block, `AncestryChecker` keeps a block from being downloaded or saved until
its ancestry is known. `AncestorSearch` follows parent IDs through the index, the tracked headers and the peers, at
any height. `OrphanChecker` does the same for the blocks that were held earlier, before the rejection is answered.
One refusal entry links the highest unknown ancestor to the rejected one, so a long gap costs one row.

**Cost,** only on a node that has rejected a block. An orphan whose ancestor no peer has is held 2 s later, or 5 s
beside a silent peer. While blocks are waiting, the answer to a rejection can take up to 2.5 s longer.

**Tests.** `tests/engine/ancestry_test.cpp` and `test_descendant_is_refused_through_headers_below_the_prune_height`.
`OrphanIsDeletedOnceItsRejectedAncestorIsKnown` expected an orphan to be saved within 10 ms, and now allows 3 s.

## What cannot be fixed

Let R be rejected, and let a peer hold D, whose parent P no reachable node has. D's header names only P's ID, which
is a hash. In one execution P is a child of R, and in another it is a child of a valid block of R's height. The node's
inputs differ only in hash values that it cannot invert, so it acts alike in both. Holding D breaks the rejection in the
first, and refusing it for ever breaks promise 4 in the second. The node holds D, because D is never delivered without
P, and repeats the search every 30 s and for each new peer. `test_descendant_is_refused_without_a_connecting_header`
shows the case, and is expected to fail.

Two bounds give the same result although a header exists: a peer that needs more than 5 s to answer, and more than 8,192
tracked blocks, above which the node sends no such query.

## Refusal entries are not pruned

That was reported as a leak, and is deliberate. A new block may name any refused block as its parent, so deleting an entry
would let that block's descendants be held once the peers have pruned its header. The entries are on disk, like the entry that
each pruned block keeps, and each is charged as 64 KiB against its producer's disk rate. An undo deletes them.
