# Design review

## Problem

The components were written separately, against interfaces. Two passes read them independently of
their writing, for anything that breaks promises 1 to 4 or lets a peer stop a node, and for repeated
logic, files with two jobs, unused functions and non-standard names.

| Pass | Read in full | Only searched or skimmed |
| --- | --- | --- |
| 1 | `src/stream`, `src/engine`, `src/compact`, `src/fetch` | Everything else |
| 2 | The rest of `src`; `testnet`, `tools`, `clients`, `examples`, `bench` | `tests`, `fuzz` |

The second pass read commit be61022, so it covers no later change by itself.

## Routes

The routes of a symbol and of a block in [architecture.md](../docs/architecture.md) run one way, and
the include graph of the directories has no cycle. The page omitted the deferral of early datagrams
and the sending half of a hop, and attributed the save to `Publisher`. It is corrected.

## Faults found

Neither pass found a path to a wrong block, a lost block or a crash of a node. The first three faults
cost time, and the others are in the testnet and the tools. Each regression test but the last was
run without its fix, and failed.

| Fault | Fix | Regression test |
| --- | --- | --- |
| Every announcement or descriptor retried the link's deferred datagrams. A repeated announcement needs only its 3 B prefix, and made the network thread hash up to 256 symbols (295 kB). | Only a new handle or a new descriptor causes a retry. | `Flood.RepeatedDatagramsDoNotReprocessDeferredSymbols` |
| A retained stream counted as supplying its block. A damaged block, or one that a full save queue had dropped, was not fetched until the stream expired, up to 20 s after its last use. | A finished stream supplies nothing. | `Repair.RetainedStreamDoesNotPostponeTheFetchOfADamagedBlock` |
| Any producer could make every node run the random linear decoder. | See below. | `test_producer_cannot_impose_the_slow_code` |
| The testnet's check of promise 4 exempted a node for ever once it had corrupted data. | The exemption ends 12 s after the fault, as in `check_history.py`. Observation lasts up to 15 s by default, so the node is then always checked. | `RunScenario.PromiseFourCoversANodeOnlyAfterItsMisbehaviorHasEnded` |
| `correct_peer_bans` excused the ban of a withholding node, whereas the simulator's audit did not. | One predicate, `may_be_banned` | `RunScenario.OnlyCorruptionJustifiesABan` |
| Two different classes were both `testnet::TransferQueue`, in one program. That breaks the one-definition rule: the linker may use one destructor for both. No failure was observed. | The runner's is `TransferLimiter`. They share no logic. | `test_no_two_headers_define_the_same_type` |
| `plot_reports.py` counted a block that was never published as infinitely late. | It omits such blocks, like the report's summary. | `test_plots_omit_blocks_that_were_never_published` |

### The random linear code

Its decoder takes 1.3 to 2.1 s of a worker at 30% misses ([erasure-code.md](erasure-code.md)), and
jobs cannot be cancelled.

| Option | Verdict |
| --- | --- |
| Move the code to `experiments/`. | `code = "random-linear"` is a released setting, and the end-to-end comparison of the codes needs it. |
| Treat the announcement as malformed. | It would ban correct relays of the released version. |
| Join such a stream only if the node's own `code` selects it. | Chosen. Other nodes refuse the stream and fetch the block, which a producer can cause anyway by sending no symbols. |

## Structure

| Before | After |
| --- | --- |
| `stream_propagation.cpp` (361 lines) managed lifetimes and routed datagrams. | 291 lines, and `DatagramRouter` |
| `block_stream.cpp` (351 lines) authenticated symbols and built statuses. | 278 lines, and `ControlSender` |
| The daemon and the simulator each listed the stages and event names. | `engine/diagnostics.h` |
| The node and the link emulator each handled ancillary data and socket options. | `node/control_message.h`, `node/socket.h` |
| The system tests had two block encoders. | `block_format.py` |
| The kernel tests had their own generator of random bytes. | `tests/support/random.h` |
| The command line and the testnet each had an HTTP client. | `client/http_client`; the command line waits for its result. |
| Both had a parser of server-sent events. | `base/server_sent_events` |
| `api_client` also wrote and read `addresses.json`. | `cli/address_file` |
| The testnet had its own functions for whole files. | `base/whole_file` |
| The daemon and the simulator each listed the counter names. | `engine/named_counters` |
| `pool_matcher.cpp` held the table and the scan, and two experiments repeated the scan. | The experiments replace only `match_table.cpp`. Their recorded times used an older scan, with 8,192 entries per task. |
| `random_run.cpp` generated scenarios and ran them. | `random_scenario.cpp` |
| `RecordingClient` had the request for a durable write twice. | `send_write_request` |
| Three tools each started nodes. | `tools/local_node.py` |
| Several files each converted random bytes to an integer. | `crypto/random.h` |
| Test harnesses repeated the empty methods of `Transport`. | `tests/support/stub_transport.h` |
| `parse_signed_header` had no caller, while its logic was repeated. | It is called. |
| `BlockBodyBuilder::append_bytes` had no caller in the daemon. | `tests/support/body_upload.h` |

An unused getter, a second filter of the node's own ID and a guard in the root `CMakeLists.txt` that
skipped absent directories are deleted. The simulator now answers a storage error with 503, as the
API does.

Before and after the second pass's changes, `simulate-random --seed-count 12` wrote identical
histories. Comparing the reports showed that the shared list had dropped the simulator's
`fetch_duplicate_bytes`; the daemon now reports it too.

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

- **The index keeps pruned blocks** (since [fixed](bounded-index.md)).
  That is 175 MB per year at one block per minute, even with
  pruning. The engine uses these entries to know that a pruned parent was delivered, and the store
  loads them to rebuild the held log's digests, so removing them changes the storage interface.
- **Two UDP sockets.** The emulator's socket addresses nodes by index and chooses the source
  address of each packet. Only their plumbing is shared.
- **Percentiles.** The node has a histogram of fixed size, whereas reports need exact values.
- **Test harnesses.** Those of `stream`, `fetch`, `engine` and `faults` each replace different
  neighbours of the component under test. Their event loops differ in when they poll a node and
  test a condition, so sharing one would change the timing of every test.
- **Independent copies.** `check_history.py` and the system tests repeat the block format and the
  eligibility rules on purpose.
- **A former corrupter is not chosen as a producer** while another node is available. Changing the
  plan would change the scenario of existing seeds.

## Third pass: the changes since be61022

This pass, independent of their writing, read the bounded index and its migration, the fetch scheduler, the
header relay, the handshake and redial rules and the HTTP client. Each test below failed before its fix.

| Fault | Fix | Test |
| --- | --- | --- |
| Relayed headers used the producer's budget for held blocks. One peer with 64 headers of withheld blocks stopped the download of that producer's held blocks. | They use the budget for announced blocks. | `WithheldBlocksDoNotDelayAHeldBlockOfTheirProducer` |
| A relayed header restarted a block that had stalled. Every restart relays the header again, so a partly available block could circulate without end. The test shows the restart; the circulation is an argument. | Each of the last 256 relayed headers gets one attempt. A holder still resumes the block. | `RepeatedHeaderDoesNotResumeAStalledBlock` |
| With `fetches_from_pools`, a refused request for short IDs could be repeated without limit, and its claim kept the chunk from other peers. | The refusal counts as the attempt, as it did before. | `ShortIdsThatAPoolSourceRefusedAreNotRequestedAgain` |

Suspected, and rejected by reading:

- An obsolete lookup causes no second event, because the commit reads the store again.
- A cursor does not pass an entry whose lookup is pending or has failed.
- The migration is one transaction, including the version number.
- `balance_requests` ends, because each move lowers the latest finish time that it considers.
- The rate estimator's weight is positive, and its result has a floor.
- An assumed holder serves only verified chunks, so the assumption cannot get it banned.
- The DTLS session ID enables no resumption, because the server stores no session.

Left as it is: the set of damaged blocks grows with the number of lost files, and a request for an
unknown block costs the server one index lookup on a worker thread.

### Changed tests

No existing scenario changed. Adaptations to renamed interfaces are omitted.

| Change | Judgement | Action |
| --- | --- | --- |
| `RingConverges...` delayed every read by up to 100 ms. | The original timing no longer ran. | The delay applies only to the small working set. |
| `RejoinsAHealedPartitionWithoutTheSeed` (100 nodes, 2 min, 60 s) became 40 nodes, 3 min, 1 s and 100 nodes, 11 min, 60 s. | Neither implies the original. | Restored beside them; it passes. |
| An idle link may send 2 packets per second instead of 1. | Intended for few links, but nothing checked the usual rate. | A new test requires 1 per second with 8 links. |
| `RejectsBadInputWhileHashing` lost its oversized input, with the function that rejected it. | The product relies on the size of the writable buffer. | The test checks that size. |
| The redial backoff test has a second link. | Same counts. A new test covers the node without a link. | None. |
| The memory test has blocks of one size, a full address book, and heights 300 and 1,300 instead of 250 and 1,000. It allows 2 B per block instead of 368 B, and has no lower limit. | Stricter. | None. |
| Storage tests read totals and entries instead of the list of all blocks. The "newer format" is 3. The check of `delivery_sequence` went with that field. | As strict; the fault test also checks the held log. | None. |
| `has_delivered` of two harnesses reads the store through the engine's view. | As strict: an unreported event does not count. | None. |
| Synchronisation tests also run with a working set of 1. | Stricter. | None. |
| Each fuzz target declares its input count. | Existing targets keep theirs. | None. |
| The fetch harness ignores the relayed header of a stored block. | So does the engine. | None. |
| The receiver of `test_streamed_block_appears...` has the producer's code. | Required by the new rule; another test covers mixed codes. | None. |
| Sanitizer runs exclude that test. | They ran no system test before. With a forced fetch it failed at the hop delay count, so a slow host could fail it in any build. | It publishes up to 20 blocks until a symbol has arrived. The exclusion stays, since no sanitizer run has checked this. |
| The clients of the new `test_concurrency.py` pause for 4 times each action's duration. | Acceptable: 14 clients still overlap, and every result is checked. It shows nothing about progress under saturation. | None. |

## Fourth pass: the remaining changes

This pass read the changes to `tools` (except the history checker), `bench`, `experiments`, the match
table, the command line and the simulator, the new fuzz targets, and the third pass's fixes. It ran
nothing, and found no wrong result in the product.

It also checked the new `block_file` property in commit b4422e4 ([parser-fuzzing.md](parser-fuzzing.md)).

- **The old property was wrong, and the change hides no fault of the store.** A changed header fails
  the comparison of block IDs. With an unchanged header and recomputed checksums, `read_chunk` returns
  the changed bytes, but [storage.md](../docs/storage.md) promises to detect only accidental damage.
- **That commit's property is less strict than necessary.** It exempts every file whose metadata and
  checksum both differ, even if they disagree. A reader that accepted a checksum of 0 would pass.
  To be as strict as before, the target must exempt only a checksum that it has verified itself.
  It now does.

Left as it is: relayed headers of withheld blocks now share the budget of announcements, so they can
make a node fetch that producer's next block instead of streaming it. Announcements could already do so.
An `addresses.json` whose `api_listen` is not a string gives an error that does not name the file.
