# A fetched block waited for an unrelated draft

**Found.** An independent test of the core, without a fault. At 4 Mbit/s, a fetched 1 MB block took 10.9 s beside
an unrelated draft, and 2.2 s without it. A streamed block was unaffected.

**Cause.** A draft's parts are data datagrams, which got four fifths of a contended uplink. They yielded to other streams,
but not to the bulk messages that carry a fetch.

**Fix.** While a bulk message can be sent, the scheduler requests only the datagrams that a published block needs, except
for 1/16 of the bytes. Without one, its choices are unchanged. The fetch now takes 2.5 s, against 2.4 s without the draft.

Yielding alone would let one peer's catch-up delay a drafted block, so there are three more rules:

- The parts to which a delta refers stop yielding.
- The producer's estimate of the parts in transit omits the time that its uplink has spent on bulk messages.
- A receiver keeps a part's transfer while any symbols arrive. It used to require a fifth of its uplink rate.

**Cost.** A fetch still loses 1/16 of the uplink. A draft spreads more slowly through a node that serves a catch-up, so
its block gains less from it. The producer's estimate cannot include the fetches that other nodes serve.

**Tests.** `FetchedBlockDoesNotWaitForAnUnrelatedDraft` in `tests/faults/draft_delay_test.cpp`. Each of the three rules
has a test in `DraftDelayDuringFetch`, which fails without it.
