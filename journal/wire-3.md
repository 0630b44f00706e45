# Wire version 3

**Status: built,** except for the [options](#options-that-were-not-built) at the end. `docs/protocol*.md` describe the result. This page fixes the formats that several parts of the program must agree on.

## Problem

At 326 MB on separate machines, the producer worked for 3.2 s before its first byte, and a receiver then spent 1.1 s on the manifest, 1.0 on the
match, 1.4 on further symbols, 1.8 on decoding and 1.0 on the disk, one after the other. Version 2 forces that order: no symbol may precede the
header, which needs the whole list, and no prefix of an interleaved body decodes early. It also tells a peer about a block only once the block is
saved, so ancestry and readiness have to be guessed.

## Versions

A link uses the highest version that both ends offer. Version 3 changes only the messages named here, and a node translates per link.

| Object | On a version 2 link |
| --- | --- |
| A block streamed whole | The same announcement, descriptors and symbols, without the unsigned fields of version 3 |
| Segments | Not sent. The peer fetches the block. |
| A [request for pool transactions](pool-fetch.md), and the announcement of a match | Not sent. The peer supplies verified chunks. |
| A notice that the ledger has signed | Not sent. The peer gets the block through offers. |
| A [sorted manifest](sorted-blocks.md) | Relayed unchanged, and the peer fetches the block. Only segments have one by default. |
| A [preannouncement](serial-stages.md) | Not sent. The peer gets offers with the block. |
| Parts, deltas and seals | The same as in 0.5.0 |
| A header beyond 2,097,152 transactions or 512 MiB | Never sent or listed, because 0.5.0 bans its sender |

A block of up to 40 MiB without a draft is streamed whole, so 32 MB cross every mixture at full speed.
Version 3 allows 4,194,304 transactions and 1 GiB; block IDs and the header's format do not change.

## Segments

**Built,** with less new format than designed. `docs/protocol-drafts.md` has the result, and [segments.md](segments.md) the measurements.

| The design had | Built instead | Reason |
| --- | --- | --- |
| Flags, an index and a 24 B short-ID key in each segment | A part with `chain_id` 03, the list's size, its own offset, and the count of the draft that the list continues | The receiver needs the size to reserve the range. The nonce is fresh for each call, so it can be the key. |
| The seal as datagram type 6 | A delta without a remainder | It travels while the segments still do, so a faster flood gains nothing. Drafts still cross to 0.5.0. |
| A ledger-signed seal travels first and authorizes the segments | Each segment has the header's other 76 bytes and its `extra` | A segment that overtakes the seal needs no buffer. An `extra` above 320 bytes does not fit. |
| Pacing at the producer, and a flag to inherit subscriptions | The streams' order, and a lead of 450 ms | A relay knows the order from the headers. |
| Urgent segments lose their priority after 5 s without a seal | Lists that yield no block are limited to 1,280 MiB per minute | A producer can spend as much on signed blocks, and a slow upload is not punished. |

Segments also [continue a draft](drafts.md#drafts-and-segments-as-one-mechanism), so a large remainder needs no delta of its size.

The relays of a segment add each offered stripe's path to their statuses (flag 4), because [their offers may wait](segment-sequence.md).

Rejected: **one status for all segments** would save control bytes, but replaces the whole planner. **An ordered manifest over one interleaved body** needs the
header first, and leaves the whole decoding after the last symbol. It absorbs an outage better: 1.08 times the missing bytes against 2.4.

## Headers

**Built.** `docs/protocol-sync.md` has the result, and [header-tree.md](header-tree.md) the reasons for these changes.

| The design had | Built instead |
| --- | --- |
| A first byte that names the log in types `0x10` to `0x12` | Types `0x15` to `0x19`, so version 2 needs no translation |
| 512 headers per request and four requests at a time, each header with its age | 128 and one, without ages |
| Rejected headers in the log | They are skipped, but served as ancestors |
| Side headers below the finalized height leave the log | The reader subscribes above its own finalized height |
| 64 KiB of the storage rate per header | 1 KiB of a second allowance |

## A block's age

**Built.** On a version 3 link, the announcement of a block or its delta ends with the unsigned varints `age_ms` and `hop_count`, unless the sender does not know
them. A relay adds half of the link's lowest claimed RTT and the time since the kernel received the packet, so a pause counts. No decision uses them. They follow the signature
instead of the index, so that an unknown age needs no value and the stream stores nothing: it asks the engine when it sends.

## Peers

Types `0x04` to `0x0f` of group 0 are for slot requests and introductions. A path is validated by a challenge and a response under the packet keys, in records of
content type 33. TCP carries the same records, each datagram after a u16 length. No advertisement says whether a node accepts TCP, because a refused connection shows that as cheaply.

## The transport

**Built.** Packet flag 8 announces a [grant](downlink-grants.md) after the acknowledgement. A packet's record header has [4 B instead of 13](packet-overhead.md).

## Options that were not built

A flag for inheriting subscriptions is not needed, because copying a predecessor's parents [gained nothing](network-schedule.md).

- **A status names the sender's downlink rate, and may decline unrequested symbols.** Only nodes with a spare downlink would then get duplicates. Declining
  [saved 2% of the bytes, and no time](slow-downlinks.md).
- **A round's signature crosses a link once,** and hashes have 12 B. Descriptors would be about 1.3% of the bytes instead of 2.1%.
- **An empty pool needs signatures beyond the signed rounds** to pull coded symbols from holders. An unsigned symbol may never be forwarded, and a node
  must take such symbols from one holder per attempt, or be able to name the one that lied. It [uses its peers' pools](pool-fetch.md) instead.
