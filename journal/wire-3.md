# Wire version 3

**Status: a design.** `docs/protocol*.md` describe what is built. This page fixes the formats that several parts of the program must agree on.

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
| Segments, seals, notices | Not sent. The peer fetches the block. |
| Parts and deltas of 0.5.0 | Refused like any unwanted stream. The node fetches the block. |
| A header beyond 2,097,152 transactions or 512 MiB | Never sent or listed, because 0.5.0 bans its sender |

A block of up to 40 MiB without a draft is streamed whole, so 32 MB cross every mixture at full speed. A producer that has a version 2 peer does
not use its drafts for such a block. Version 3 allows 4,194,304 transactions and 1 GiB; block IDs and the header's format do not change.

## Segments

A **sequence** is a run of transactions that one producer sends in order, as **segments**. A draft is a sequence that starts early, and a large
publish call is one that starts with the call. A **seal** turns sequences into a block. Parts, deltas and their admission rules are deleted.

A segment has the form of a block, as a part does today, so that manifests, symbols, descriptors and statuses apply unchanged:

| Header field | Value |
| --- | --- |
| `chain_id` | `03`, then 31 zero bytes |
| `height`, `producer_key`, `stream_key` | Those of the future block |
| `parent_id` | The sequence's nonce. `draft_id`, computed from it as today, names the sequence. |
| Count, bytes, root | Those of the segment's own transactions |
| `extra` | Flags; varints `segment_index`, `first_index` and `list_offset`; 24 B `short_id_key`; the proof |
| Signature | By `stream_key`, over `blockrelay/segment/v1` and the header's SHA-256 |

| Flag | Meaning |
| --- | --- |
| 1 urgent | A publish call has begun. The segment, and the earlier ones of its sequence, have a block's priority. |
| 2 inherits | The stream starts with the subscriptions that each link had for the previous segment. |
| 4 layout | The contents are a seal's runs instead of transactions. |
| 8 abandoned | The sequence ends without a block. The segment is empty. |
| 16 by header | The proof is a block ID. Otherwise it is today's 64 B draft authorization. |

- **Proof by header** serves a ledger that signs its own headers and gives no authorization. Its header exists before the list is read, so the seal
  travels first, and a segment waits for it as a symbol waits for its announcement.
- **An empty segment 0 is the notice** that a producer's turn is near. It acts as a beacon, and replaces that producer's previous notice.
- **`short_id_key` replaces the block ID as the key of the short IDs.** A producer keeps it for at most 3 s, and for a whole publish call. A receiver then
  hashes its pool once per block; twelve scans cost 400 to 540 ms more. A key that lasted as long as a draft would let anyone grind collisions.
- **`list_offset`** lets a receiver decode each segment at its final address in one reserved range, and write it at its final file offset.
- **A segment has whole chunks of 256 transactions where it can,** and its chunk roots are then the block's. Boundaries at 2¹⁷ transactions would save only
  4,700 hashes, and would forbid a small first and last segment, which decide the time before the first symbol and after the last. An unaligned
  segment is valid, and costs the interior hashes again. Sizes are policy: 28 MB needs 1.10 times the missing bytes, and 3.5 MB needs 1.25.
- **Each segment has its own demand,** because misses cluster: with half of them in the newest tenth, one estimate for all needs 5.2 times the bytes.
- **Segments are sent in order,** and the next uses only the uplink that its predecessors leave idle. Twelve at once doubled t95.

### The seal

Datagram type 6 is flooded like an announcement, and repeated until it is acknowledged:

```text
signed header, varint age_ms, varint hop_count, varint sequence count (1 to 8),
for each: 32 B draft_id, varint segment count, varint transaction count
varint prefix_count, layout (0: in order; 1: in the last segment of the last sequence)
Ed25519(stream_key, "blockrelay/seal/v1" || block_id || the fields from the sequence count on)
```

With layout 0 the block is the sequences' transactions in order, except that the last `prefix_count` come first. Layout 1 has the runs of today's delta, split
into pieces of at most 4 MiB. A publish call appends what its drafts lack to the last of them, as urgent segments.

Only the header is trusted. A block is verified against its root whatever its segments claim, and verified chunks of its segments go to the fetch if the seal
is false or a segment is missing. Segments are admitted by producer and height alone, independently of readiness and saves. They count their bytes against the
producer's one budget for blocks in progress. Urgent segments without a seal lose their priority after 5 s, and the sequence then counts as one failed block.

A publish call that fails after its first segment has made those transactions public, as a draft does. It has signed no header and changed no state.

### Rejected

- **One status for all segments** would save control bytes, but replaces the whole planner. `inherits` gives the same routes. Revisit it if statuses exceed 2% of the bytes.
- **An ordered manifest over one interleaved body** needs the header first, and leaves the whole decoding after the last symbol. It remains the second candidate, because
  interleaving absorbs an outage: 1.08 times the missing bytes against 2.4.

## Headers

Each node has a second log, the **header log**: its connected headers in the order of their insertion, so parents come first. It includes pruned and rejected
blocks. It uses the held log's messages and cursors, with its own subscription and credit, because a held entry keeps its credit until the block is held.

| Type | Change in version 3 |
| --- | --- |
| `0x10` SubscribeLog, `0x11` LogCredit, `0x12` LogEntries | A first byte names the log: 0 held, 1 headers. Only the header log has `sync_depth`. The held log keeps the tip, which needs no credit, because the publish window reads it. There is no catch-up status. |
| `0x13` GetHeaders | At most 512 IDs and four requests at a time, answered in order. A varint `ancestor_count` of up to 511 adds the ancestors of a single ID. |
| `0x14` Headers | Each header is followed by varints `age_ms` and `hop_count`, which are 0 if unknown. |

`sync_depth` = d means: before this message, the log had every header that any node within d hops had at its start. A node reports the lowest value of its peers
plus 1, and 64 at once if its voters report 64. At 64 it has caught up with its peers' headers, and may answer 404. Headers need no download, so this
takes at most 8 s for a whole network, and the echo protocol is deleted. That gives up wiped regions that are more than 64 hops deep. Readiness never
requires that no block is missing, which is never true under load. A peer stops counting after 10 s without a new valid header or a greater depth.

A version 2 peer has only the held log. Its entries supply the headers, and its depth of 8 counts as 64. It is told a depth only once the node holds its peers' blocks.

A connected header costs its producer 64 KiB of its storage rate, except an ancestor of a block that the ledger has named. The list is charged at its save, because
it may never arrive. Side headers below the finalized height leave the log, and a node with a checkpoint subscribes from that height. Unconnected headers, and those of
unknown producers, stay in memory only, within a quota per peer. Their blocks forward symbols but reserve no memory, or a node that is far behind would verify and drop each one.

## A block's age

**Built.** On a version 3 link, the announcement of a block or its delta ends with the unsigned varints `age_ms` and `hop_count`, unless the sender does not know
them. A relay adds half of the link's minimum RTT and the time since the kernel received the packet, so a pause counts. No decision uses them. They follow the signature
instead of the index, so that an unknown age needs no value and the stream stores nothing: it asks the engine when it sends.

## Peers

Types `0x04` to `0x0f` of group 0 are for slot requests and introductions. A path is validated by a challenge and a response under the packet keys, in records of
content type 27. TCP carries the same records, each after a u16 length, and a version 3 advertisement has a flags byte that says whether the node accepts TCP.
