# A fetched block waits for an unrelated draft (open)

**Found.** An independent test of the core, without a fault. At 4 Mbit/s, a fetched 1 MB block took 10.9 s beside
an unrelated draft, and 2.2 s without it. A streamed block was unaffected.

**Cause.** A draft's parts are data datagrams, which get four fifths of a contended uplink. They yield to other streams,
but not to the bulk messages that carry a fetch.

**No fix has been tried.** Ranking all parts below bulk messages is unsafe by reading: one peer's catch-up would stop the
producer's parts, which its delta assumes to have arrived. Parts need a class of their own with a small guaranteed share,
and must return to the data class once a delta refers to them.

**Test.** `FetchedBlockDoesNotWaitForAnUnrelatedDraft` in `tests/faults/draft_delay_test.cpp` is expected to fail:
2,032 ms against 617 ms, in virtual time.
