# Design review

## Problem

The components were written separately, against interfaces. This review read `src/stream`,
`src/engine`, `src/compact` and `src/fetch` in full, independently of their writing, for anything
that breaks promises 1 to 4 or lets a peer stop a node. The rest of the tree was only searched for
repeated logic, unused functions and non-standard names.

## Routes

The routes of a symbol and of a block in [architecture.md](../docs/architecture.md) run one way, and
the include graph of the directories has no cycle. The page omitted the deferral of early datagrams
and the sending half of a hop, and attributed the save to `Publisher`. It is corrected.

## Faults found

No path to a wrong block, a lost block or a crash was found. Two faults cost time. Each regression
test was run without its fix, and failed.

| Fault | Fix | Regression test |
| --- | --- | --- |
| Every announcement or descriptor retried the link's deferred datagrams. A repeated announcement needs only its 3 B prefix, and made the network thread hash up to 256 symbols (295 kB). | Only a new handle or a new descriptor causes a retry. | `Flood.RepeatedDatagramsDoNotReprocessDeferredSymbols` |
| A retained stream counted as supplying its block. A damaged block, or one that a full save queue had dropped, was not fetched until the stream expired, up to 20 s after its last use. | A finished stream supplies nothing. | `Repair.RetainedStreamDoesNotPostponeTheFetchOfADamagedBlock` |

## Structure

| Before | After |
| --- | --- |
| `stream_propagation.cpp` (361 lines) managed lifetimes and routed datagrams. | 291 lines, and `DatagramRouter` |
| `block_stream.cpp` (351 lines) authenticated symbols and built statuses. | 278 lines, and `ControlSender` |
| The daemon and the simulator each listed the stages and event names. | `engine/diagnostics.h` |
| The node and the link emulator each handled ancillary data and socket options. | `node/control_message.h`, `node/socket.h` |
| The system tests had two block encoders. | `block_format.py` |
| The kernel tests had their own generator of random bytes. | `tests/support/random.h` |

An unused getter and a guard in the root `CMakeLists.txt` that skipped absent directories are deleted.

## Corrected expectations in `tests/faults`

Five expectations had been changed after failures; see [fault-testing.md](fault-testing.md).

| Change | Verdict | Now |
| --- | --- | --- |
| Collisions need no fetch. | True only because the test sends every symbol, enough to decode the emptied chunks. The fetch after collisions was no longer tested. | A second test sends one round, and requires a fetch and the exact count of false matches. |
| Abandoned blocks were enlarged. | Correct: the small ones were not abandoned. But the test accepted releases of only half of them. | The idle node must have released each exactly once. |
| At most one release instead of exactly one. | The late node rightly never learns of the block, but 0 was accepted for every node. | Exactly 0 for the late node and 1 for the others. |
| One wrong count skipped the stream. | It hid no fault, but left the stream of that count and the manifest limit untested. | Every count is streamed with a manifest within the limit. Another test requires a ban above it. |
| 368 B per block instead of 320 B. | It hides no leak, but neither limit means flat memory; see below. | Unchanged. |

To look for a leak, a `BlockIndex` and a `HeldLog` with the same number of blocks were measured
alone, and subtracted from the idle node:

| Held blocks | Idle node, B | Without the index and the log, B | Growth of that remainder, B per block |
| --- | --- | --- | --- |
| 275 | 233,751 | 142,407 | |
| 1,100 | 530,744 | 164,528 | 26.8 |
| 2,200 | 907,908 | 173,420 | 8.1 |
| 4,400 | 1,645,710 | 176,422 | 1.4 |

The remainder converges. The index and the log do not: they take 334 B per block.

## Left as it is

- **The index keeps pruned blocks.** That is 175 MB per year at one block per minute, even with
  pruning. The engine uses these entries to know that a pruned parent was delivered, and the store
  loads them to rebuild the held log's digests, so removing them changes the storage interface.
- **A faulty producer chooses the erasure code.** The random linear decoder takes 1.3 to 2.1 s of a
  worker thread at 30% misses ([erasure-code.md](erasure-code.md)), and jobs cannot be cancelled. The
  resulting delay of other producers' blocks has not been measured.
- **Two HTTP clients.** The command line blocks on one request; the testnet keeps thousands open.
- **Two UDP sockets.** The emulator's socket addresses nodes by index and chooses the source
  address of each packet. Only their plumbing is shared.
- **Percentiles.** The node has a histogram of fixed size, whereas reports need exact values.
- **Test harnesses.** Those of `stream`, `fetch`, `engine` and `faults` each replace different
  neighbours of the component under test.
- **Counter names** are listed by both the daemon and the simulator, and the testnet reads and
  writes whole files with its own functions, because it does not link `src/node`.
- `parse_signed_header` and `BlockBodyBuilder::append_bytes` have no caller in the daemon.
