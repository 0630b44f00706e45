# Lost blocks that no peer holds were not reported

**Found by** an independent test of operations: a node that had lost 100 block files, which its peer had pruned, showed
no missing block and no warning.

**Cause.** `missing_block_count` counts only blocks that a peer holds, and a repair that never starts had no warning. Reads
correctly got 503, and only the metric `unrepaired_blocks` showed the loss.

**Fix.** After 10 s without a repair in progress, a `chain_gap` warning names the blocks and the remedies. The node stays
ready, because it still relays and delivers. **Cost.** None.

**Tests.** `MissingBlockFilesThatThePeersHavePrunedAreReported` and `test_lost_blocks_that_the_peers_have_pruned_get_503_and_not_404`.
