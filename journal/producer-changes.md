# Changes of the producer set, and late keys

## Problem

A node refused the announcement of an unknown producer and forgot it, so a key that was 100 ms late made every hop fetch the block. Each change also replaced the
whole set on the network thread, and made the node read every peer's log again.

## A late key

Four processes in a line, 100 Mbit/s, round trips of 100 ms, 32 MB, 5% misses and 8,001 keys. The call that adds the key starts on every node 100 ms after
the header reaches the first. The cells have the ms until `held`, over three to seven blocks.

| Variant | Hop 1 | Hop 2 | Hop 3 |
| --- | --- | --- | --- |
| The key is known, without the first block | 358 to 389 | 434 to 460 | 494 to 523 |
| Late, before this change | 684 to 975 | 1,014 to 1,359 | 1,330 to 1,735 |
| **Refuse the stream, and admit the kept announcement later** | **550 to 596** | **715 to 749** | **808 to 855** |
| Keep it without a refusal | 785 to 1,431 | 957 to 1,430 | 993 to 1,430 |
| That, deferring 2,048 datagrams per link instead of 256 | 311 to 329 | 647 to 660 | 723 to 733 |

The target was a cost of 150 ms. The chosen variant costs 200 at the first hop, because joining takes a round trip, and 330 at the third: the manifest needs a
further round trip at the second hop, whose cause was not found. With round trips of 40 ms, the simulated ring of `late_producer_test.cpp` meets the target.
Without a refusal, the parent's symbols are acknowledged and then dropped. The larger buffer gains 100 ms at the third hop, but lets any peer occupy 2.4 MB with
unauthenticated data, and leaves a parent sending to a node that may never get the key.

A datagram trace of the same line in virtual time gave costs of 202, 235 and 250 ms in each of two blocks. The first hop announces itself as soon as it has the key, and its parent
resumes as soon as that arrives, so 200 ms are the lateness plus one round trip. No further round trip appeared at the second hop. The target therefore needs round trips of at most
50 ms, or a node that keeps the symbols of an unknown producer.

### Postponing the refusal

Both objections to the larger buffer have a bound: all links share it, and the refusal follows after 200 ms or once it is full. The same line in virtual time, with 256, 308 and 360 ms for a known key:

| Lateness, ms | Refusal at once | No refusal, 2,048 datagrams | **Postponed refusal** |
| --- | --- | --- | --- |
| 100 | 452 to 458, 528 to 532, 622 | 256 to 260, 406 to 416, 458 to 476 | **256 to 258, 406 to 416, 460 to 476** |
| 200 | 552, 636, 722 | 466, 644, 770 | 378, 508, 564 |
| 500 | 856, 958, 1,022 | 996, 1,100, 1,840 | 714, 844, 894 |

On four processes, a new key that was 100 ms late cost about 285 and 320 ms at the second and third hop, and now costs 100. A key that is removed and added again, while its precomputed trees exist, still costs 220:
the second hop gets most of the manifest one round trip late. That cause was not traced.

A later key gains too, because the kept symbols are not sent again. The cost is that a node which never gets the key withholds its stripes for 200 ms longer, like a silent one.

## The change

The API's thread builds the new set, and the network thread swaps a pointer. The cursors stay unless the change adds a key whose blocks they may have passed.

The cost on disk is still that of the whole set, because the index has it as one record and `producer-limits` has a digest of its whole text. Adding one key took
21 to 27 ms in a set of 100, 76 to 136 ms in 8,000 and 466 to 555 ms in 65,000, on an overloaded host.
With a million entries it took 5.5 to 5.9 s, and a start 16 s.
A separate log of changes was not built: it would add a third file whose order against the other two a start must guess, and [format 5](storage-5.md) has a
record for a change.
