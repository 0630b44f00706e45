# A repeated publish request added its block after a confirmed decision

**Found by** an independent test of the core, on a full disk.

**Symptom.** A ledger repeated a publish request that had got 503, and then finalized a competitor or revoked the key. The
decision got 200. Once space was freed, the publish request got 200 too, and its block became held and delivered. After the
rejection of its parent, an engine test showed the request succeed for a block that the same commit rejected.

**Cause.** The commit exempted the block of an unanswered publish request from the producer set and the finalized height,
assuming that the request [precedes the decision](bug-publish-overlaps-decision.md). But no decision waits for a failing save.

**Fix.** The exemption is gone: a decision that waits does not need it. Every new block is checked when its commit starts. The
request also fails if that commit finds its parent rejected. A prune already discarded the block. Waiting for the retry
instead would delay decisions on a full disk, where they free space.

**Cost.** Such a request gets 503, and its next repetition gets the 4xx status. The block may have reached peers.

**Tests.** `FailingSaveTest.RepeatedPublish*`.
