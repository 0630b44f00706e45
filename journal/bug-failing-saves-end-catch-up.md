# Failing saves ended a catch-up

**Found by** an independent test of the core.

**Symptom.** A node with a full disk started 30 blocks behind a correct peer. It answered 503 for those blocks for 10 s, and then 404 for as long as
the disk was full. Version 0.4.0 does the same.

**Cause.** The timeout for data measured the time since the last transfer. A node whose blocks wait for their saves requests no more data, so its own disk
looked like a peer that withholds blocks. A slow or frozen disk had the same effect.

**Fix.** The timeout does not run while blocks are missing and a save is failing or has lasted 5 s. Shorter saves do not count, because frequent blocks
would then let a faulty peer keep a node catching up. Such a catch-up also resumes when its holder reconnects, because the node may be unable to fetch.

**Rejected design.** Starting a catch-up whenever saves fail more than one height behind the peers: a node that was current then delayed the start of its peers.

**Cost.** A node that cannot save during a catch-up reports `sync_depth` 0 until it has recovered. It gives no
`stalled_retention` warning meanwhile, and a starting peer waits for it as for any node that is catching up, for at most 80 s.

**Tests.** `FailingSavesEndNoCatchUp`, `SlowSavesEndNoCatchUp` and `CatchUpWithFailingSavesResumesWhenTheHolderReturns`.
`FailingSaveOfTheNextBlockStartsNoCatchUp` covers the unchanged case.
