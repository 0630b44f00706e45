# Fuzzing every parser

## Problem

A list of all parsing functions in `src`, `testnet`, `clients` and `tools` showed that the 24 targets
omitted HTTP framing, the API's router and bodies, DTLS routing, key files, server-sent events, the
testnet's readers, the baselines' messages and all Python.

## Decisions

- `api_request` calls the real handlers on a running node. Pure parsing functions would be faster
  than its 520 inputs per CPU second, but could not show that a refused request changes nothing. The
  node is replaced after each change, so a saved input reproduces its failure. The target refuses
  `POST /v1/peers`, which would dial; `api_json` and `peer_address` cover that handler's two parsers.
- `http_request` splits its input by limiting each socket read. Separate writes would be merged by
  the kernel, depending on timing.
- The command line and the testnet each had a parser of server-sent events. They now share one.
- No target covers input that a library parses (HTTP responses, command-line flags), the testnet's
  readers of `/proc`, or the functions that compare a word with a list of names.

## Faults

| Found by | Fault | Regression test |
|---|---|---|
| libFuzzer, after 154,000 inputs | The request target `Http://` made `iequals` of Beast 1.81 read one byte beyond a heap block, before authentication. The value was unused. Beast's own calls pass strings that a delimiter follows. | A seed of `http_request`, under ASan |
| Seeded mutations | The testnet converted a `height` above 2^64 without an error. | `block_event` |
| Seeded mutations | The testnet's uplink queue time could overflow, and a ban of an unknown node gave the message `map::at`. | `diagnostics` |
| Seeded mutations | The testnet read `127.4` as port 127. | `address_file` |
| Seeded mutations | The Python client raised `TypeError` if an error's `code` was an array or an object. | `test_any_error_body_gives_an_api_error` |

Wrong guess: Beast's handling of partial input looked likely to make a request depend on how it is
split. No input showed that.

## libFuzzer

The 38 targets ran 1,157,216 inputs in 165 CPU seconds on a shared host. That is still a short run,
above all for `engine` and `dtls_sequence`. OpenSSL, toml++, SQLite and liblzma are not instrumented.

| Target | CPU s | Inputs | Edges covered by the seeds | Edges covered at the end |
|---|---|---|---|---|
| `address_book` | 0.7 | 12,012 | 276 | 357 |
| `address_file` | 2.0 | 15,109 | 892 | 1,643 |
| `api_json` | 6.1 | 3,134 | 5,404 | 6,073 |
| `api_query` | 0.8 | 15,805 | 406 | 558 |
| `api_request` | 15.1 | 7,843 | 6,380 | 7,352 |
| `api_token` | 1.9 | 14,017 | 295 | 344 |
| `baseline_sequence` | 4.2 | 44,019 | 1,513 | 1,815 |
| `block_event` | 2.2 | 10,311 | 1,297 | 1,913 |
| `block_file` | 2.1 | 16,853 | 763 | 905 |
| `block_object` | 2.3 | 6,993 | 1,032 | 1,764 |
| `checkpoint_record` | 0.7 | 9,059 | 439 | 464 |
| `config` | 3.1 | 18,094 | 421 | 587 |
| `cursor_record` | 0.5 | 9,745 | 215 | 283 |
| `diagnostics` | 2.6 | 8,095 | 1,872 | 2,428 |
| `dtls_record` | 0.6 | 38,079 | 60 | 71 |
| `dtls_sequence` | 20.1 | 1,762 | 956 | 1,032 |
| `engine` | 21.7 | 615 | 7,940 | 9,452 |
| `event_id` | 0.6 | 18,297 | 92 | 113 |
| `event_stream` | 2.3 | 52,626 | 311 | 355 |
| `fetch_message` | 1.9 | 74,690 | 387 | 442 |
| `fetch_payload` | 2.1 | 49,557 | 199 | 241 |
| `header` | 1.0 | 31,522 | 166 | 225 |
| `http_request` | 43.6 | 199,090 | 744 | 1,204 |
| `incremental_list` | 0.6 | 2,779 | 358 | 396 |
| `manifest` | 2.1 | 51,037 | 166 | 288 |
| `node_key` | 1.9 | 1,007 | 159 | 176 |
| `peer_address` | 0.7 | 13,295 | 276 | 409 |
| `peer_message` | 2.1 | 84,980 | 174 | 212 |
| `producer_record` | 0.7 | 14,646 | 197 | 239 |
| `scenario` | 3.2 | 50,256 | 518 | 754 |
| `scenario_override` | 2.9 | 35,360 | 633 | 952 |
| `signing_key` | 1.8 | 11,720 | 263 | 398 |
| `stream_datagram` | 2.1 | 60,208 | 260 | 337 |
| `sync_message` | 2.2 | 77,870 | 424 | 507 |
| `transaction_list` | 0.8 | 17,994 | 127 | 154 |
| `transactions_file` | 2.0 | 5,410 | 230 | 243 |
| `transport_packet` | 2.2 | 60,637 | 193 | 241 |
| `transport_sequence` | 2.0 | 12,690 | 1,030 | 1,258 |

## A longer run

All 38 targets then ran for 270 s each on 32 cores, `engine` five times: 128 million inputs, of which 75,000
were engine sequences. Three targets stopped.

| Target | Finding | Change |
|---|---|---|
| `scenario`, `scenario_override` | An integer key with the value 2e32 was an undefined conversion inside toml++ | The range is checked first. The scenario tests have the value, and the `asan` preset now checks such conversions |
| `block_file` | libFuzzer changed the header and, from the comparison's operands, wrote the matching checksum | The property was wrong: such a file is valid, and the store refuses it because its block ID is not the requested one. The target now recomputes the checksum of every accepted file, and requires the equalities whenever the metadata is unchanged |

## After the rewrite of the record layer, the cipher and the decoder

All 39 targets of 1b6b454 ran for up to 150 s each. 37 found nothing. `api_request` and `api_json` stopped after about 40 s,
because the leak check between inputs reported 80 B operations of `WorkerPool`, which Asio recycles through its threads.
With `-detect_leaks=0`, which leaves only the check at exit, four runs of 100 s each of both targets (890,000 inputs)
reported nothing. So the memory is probably not leaked; why the check misses its reference was not established.

## The parsers of version 0.6.0

| Input | Target |
|---|---|
| Wire 3: the header log, peers' introductions, block ages, offered paths, grants | New seeds of `sync_message`, `peer_message`, `fetch_message`, `stream_datagram`, `transport_packet` and `engine`. `transport_packet` had ignored a packet's grant |
| Checked and sorted manifests | `manifest`; `signed_manifest` streams the input with valid signatures, so it reaches the match |
| Headers of segments and draft parts, deltas and seals | `draft_header`, `delta`; `signed_objects` signs and streams them |
| TCP framing, PCP, seed addresses | `tcp_stream`, `pcp_response`, `seed_address`. The resolver parses DNS answers |
| The commit log with its stored headers, the pool log, reference files | `commit_log`, `frame_file`, `pool_log_frame`, `reference_file` |
| Handle lists, pool entries, `PATCH /v1/producers` and the decisions' bodies | `api_body`, which supplies the length, the pool's epoch and a draft |
| The bridge's blocks and BIP 152 messages | `bitcoin_block`, `bitcoin_entries`, `bitcoin_cmpctblock`, `bitcoin_getblocktxn` |

No target covers what the bridge reads from its own node or relay besides those: the 24-byte message header, RPC responses and the handle list of a block.

The preset now has every check of UBSan but that of function types, which clang 14 cannot assemble. 27 targets ran for 25 s each, and the two signed ones for 90 s more: 10 million inputs, and no finding. Nor had 14 of them in a further 100 or 270 s each.

Wrong guess: `signed_objects` passed its first run without reaching a segment. Only `-print_coverage=1` on its seed showed that.
