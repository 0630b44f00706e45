# The HTTP server's limits and speed

## Problem

In 0.2.0, 138 idle connections without a token stopped saves at `RLIMIT_NOFILE=128`, 32 stalled readers of
a 32 MB block raised the resident memory from 14 to 1,039 MB, and a command on a copied data directory
reached the original node. The server also repeated Beast's read loop, serializer and chunk encoder.

## Decisions

| Question | Choice | Alternatives (reasoned, not built) |
| --- | --- | --- |
| How much Asio? | Asio accepts, Beast reads and writes, and each connection keeps a thread and a blocking descriptor | Coroutines: every `Relay` call blocks, so each request would change threads twice. Asio's blocking sockets: they poll without a timeout after `SO_RCVTIMEO` expires, and their reactor wakes for each packet. |
| Which connection yields? | The less privileged one, then the longest idle | A small separate limit before authentication would evict members of a legitimate burst. A short timeout does not bound the count. |
| How does a command recognize its node? | It sends the directory's device and inode numbers, and the node compares them | The node ID is equal in a plain copy. Probing the directory's lock can make a starting node fail. A value in `addresses.json` misses a stale file whose port another node has taken. |
| What does `pruned` contain? | `below_height`, and zeros for a block's fields | The 0.2.0 Python client reads `block_id` from every event, and would raise `KeyError`. |

`addresses.json` is renamed instead of deleted, and overwritten in place, so a start needs no free block.
Where that fails too, the node starts without the file.

## Measurements

`tools/benchmark_api.py --size-factors 1`, with client and node pinned to 4 cores of an AMD EPYC VM and the
data on tmpfs. **Other jobs kept the VM's load at 11 to 27**, so only large differences count. Each cell has
the medians of three alternating runs, in ms. 0.2.0 was built with `-O2`; the other two had `-O2` only in the
API and the body builder, and `-O1` with debug checks elsewhere.

| Operation | 0.2.0 | Beast and bounded readers | Also hashing by size |
| --- | --- | --- | --- |
| 20,000 pipelined insertions | 243, 334, 267 | 394, 290, 256 | 264, 283, 268 |
| 20,000 pipelined removals | 214, 231, 255 | 314, 267, 242 | 249, 268, 231 |
| Publish 33 MB, until signed | 35, 32, 33 | 34, 103, 35 | 36, 36, 34 |
| The same for 8 transactions of 4 MB | 109, 77, 145 | 48, 145, 130 | 34, 39, 93 |
| Read 33 MB from memory | 22, 30, 22 | 24, 23, 13 | 23, 25, 28 |
| Read it from the store | 32, 41, 29 | 52, 39, 49 | 61, 56, 53 |

**Wrong guess:** that checking a stored list in a first pass of 512 KiB parts would be nearly free, because
the buffer stays in the cache. It cost 20 ms. One request at a time now keeps up to 64 MiB as in 0.2.0, and
only concurrent ones read twice. That version was not timed.

**Hashing by size.** Tasks were chunks of 256 transactions, so a block of a few large ones was hashed by one
thread after its last byte. Tasks now also end after 1 MiB. The usual block gains nothing: moving its bytes
over loopback alone takes about 22 of the 34 ms, as the read from memory shows. Only a draft avoids that.

## Commands

Commands read a list into a growing string and wrote 64 KiB at a time. With one mapped buffer and unlimited
writes (measured together, against the same node, three alternating runs, ms):

| Command | 0.2.0 | Afterwards |
| --- | --- | --- |
| `get-block --output`, 33 MB | 105, 139, 119 | 60, 42, 39 |
| The same, 330 MB | 1,038, 1,033, 1,077 | 170, 181, 198 |
| `publish`, 33 MB | 290, 135, 165 | 110, 102, 98 |
| The same, 330 MB | 1,472, 1,447, 1,551 | 643, 2,099, 1,019 |

The last row still varied, probably with the cost of fresh huge pages, so `publish` now maps a regular file
instead of reading it. That change was not timed.

`tools/benchmark_commands.py` on the VM's busy disk (medians of three, ms; a process start takes about 14):

| Command | 5 blocks | 500 blocks |
| --- | --- | --- |
| `status`, `get-block`, `prune --undo`, `set-head --finalized` | 16 to 17 | 14 to 22 |
| `set-head` to another branch | 18 | 28 |
| `side-blocks` (unoptimized command) | 15 | 101 |
| `reject` | 21 | 383 |
| `prune` | 20 | 459 |

Deletion commits every 32 blocks, so that a save never waits for long; that trade was kept. The run with 5,000
blocks did not finish its 30,000 publish calls within its time limit.
