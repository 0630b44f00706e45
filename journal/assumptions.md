# Assumptions about libraries, the kernel and HTTP

## Problem

The tests run on one kernel and one file system, over loopback, with a few clients. Behaviour that
differs elsewhere passes them. `src/node`, `src/api`, `src/cli` and `src/storage` were therefore read
independently of their writing, and the daemon was used with curl and the CLI as the user `nobody`
(Linux 6.18, ext4, 2 cores at a load average of 8 to 16).

The sources opened were Linux's `udp_send_skb`, OpenSSL's replay check, `DTLSv1_listen(3)`, SQLite's
`wal.c`, and other projects' reports on `UDP_SEGMENT` and `RENAME_NOREPLACE`. The other rules,
including HTTP's, were applied without their text at hand.

## Faults found

| Assumption | Fact | Fix | Test |
| --- | --- | --- | --- |
| `UDP_SEGMENT` fails only with `EIO` | It also fails with `EMSGSIZE`, or `EINVAL` before Linux 6.14, if a segment exceeds the interface's MTU. At an MTU of 1,200, a 32 MB block had not arrived after 20 s and 21,928 send errors. | The segments are sent separately, and the kernel fragments them. The block then arrived in 6.8 s without a send error. | `SendsDatagramsSeparatelyIfSegmentationFails` |
| `integrity_check` detects a restored index beside a newer `-wal` file | It checks only structure. A table that changed only in the missing commits silently reverts. A real node started with its latest block and its previous producer set. | A commit count; see below | `RefusesAWriteAheadLogWithAGapThatPassesTheIntegrityCheck` |
| A node that holds what its peers hold has caught up | Its peers may be wiped too. | `sync_depth`; see below | `WipedNodeWaitsForItsWipedPeers`, `NewNetworkIsReadyWithoutATimeout` |
| The store syncs the data directory's own entry | It does so only if it creates the directory, but `init` always does that first. | `init` syncs the parent of each directory that it creates. | `test_init_syncs_new_directories_and_needs_no_rename_flags` |
| Every file system has `RENAME_NOREPLACE` | ZFS before 2.2 and several FUSE file systems return `EINVAL`, which fails `init` and `keygen`. | `link` and `unlink`. FAT has no links, but cannot keep mode 0600 either. | The same |
| A request target starts with `/` | A server must accept `http://host/path`. It got 404. | The connection removes the prefix before the token check. | `test_absolute_target_is_routed_and_requires_the_token` |
| HTTP details | `Date` was absent, `Allow` omitted `HEAD`, and two spaces after `Bearer` got 401. | Corrected | `tests/system/test_http.py` |

Disabling segmentation for the socket at the first error, as was done for `EIO`, was rejected: `EINVAL`
has other causes, and one route would slow every peer. A route without segmentation now costs one failed
system call for each group.

### Matching the log with its index

| Option | Decision |
| --- | --- |
| Check after opening the index | Closing the connection checkpoints the log into the restored file, so the refusal itself mixes the two. |
| A digest of all rows in each commit | Not built: every statement would have to maintain it. |
| **Count commits in the header's `application_id`** | Each commit then starts with page 1, so start-up compares two integers before SQLite opens either file. It adds at most one 4 KiB page to a commit and no sync; the time was not measured. |

### Readiness among wiped nodes

| Option | Decision |
| --- | --- |
| A "catching up" flag | Not built: every node of a new network would wait for the 10 s timeout. |
| Wait for every peer to be ready | Not built: one slow neighbour would delay a node that has a ready peer. |
| **Report the number of hops within which the node is synchronised** | One byte in LogEntries, and at most 8 further messages on a link at a start. A new network is ready after 8 one-way delays. |

The wait has its own timeout of 60 s, because a peer can need more than the usual 10 s for one block
(`WaitsForAWipedPeerWhoseFirstBlockIsSlow`). That timeout was the wrong guess for the first failure of
the four-node test; the cause was that the server never filled in the new field. Both tests then
still failed, because the timeouts for headers and blocks had expired during the wait. They now start
at its end.

A wiped region that extends 8 hops from a node is indistinguishable from a new network. A wiped node
without configured peers has no known peers, and is ready by definition.

## Second pass

`src/node`, the HTTP server, the event stream and the storage code's file and SQLite calls were read
again. The sources opened were OpenSSL's `dtls1_buffer_record` and a btrfs commit on checksum errors;
the other rules were applied without their text at hand. No further mismatch was found for UDP, `fsync`,
`rename`, SQLite, HTTP or server-sent events.

| Assumption | Fact | Fix | Test |
| --- | --- | --- | --- |
| Damage appears as wrong bytes | A bad sector, and any corruption on btrfs or ZFS, gives `EIO`. Such a block was never fetched again. | `EIO` in a read marks the block as damaged. Start-up still deletes nothing on `EIO`, which can be transient. | `UnreadableBlockFileCountsAsDamaged` |
| OpenSSL ignores the records of another handshake | It cannot recognise them. | See [reconnection](reconnection.md) | `InterruptedHandshakeTest.*` |
| A pending handshake is small | OpenSSL keeps 100 early encrypted records, each in a 16 KiB buffer: by calculation, over 400 MB for 256 handshakes. | At most 8 reach OpenSSL. | `ServerBuffersABoundedNumberOfEarlyRecords` |
| DNS works whenever the peer is reachable | A query from during an outage blocks beyond its end, and its failure was cached for 5 s. No dial happened meanwhile. | The last result stays in use until a query succeeds. | `UsesAnExpiredAddressUntilAQuerySucceeds` |

OpenSSL's retransmission timer reads the wall clock. That is accepted: if the clock is set back, the
handshake's own monotonic timeout ends the wait after 3.8 s.

### A fresh Debian 12

`scripts/install-dependencies` ran in a `debootstrap --variant=minbase` tree. With the `build` group
alone, CMake configured, every included system header was found and every library linked; the sources
were not compiled there. With the `test` group, pytest collected every test. The packaging, monitoring,
HTML report, CLI and documented-command tests then ran as an unprivileged user, on programs built
outside. `systemd-analyze` accepts the unit and rates its exposure 1.6.

| Fault | Fix |
| --- | --- |
| Chromium found no sandbox where user namespaces are unavailable, and three tests failed | `chromium-sandbox` |
| The plot test needs Matplotlib, and is skipped without it | It moved to the `test` group |
| The `prometheus` package enables a server on every interface | The script disables and stops it, if it has just installed it |

## Assumptions that hold

| Topic | Assumption |
| --- | --- |
| UDP | 48 segments of 1,232 B are within the limits of 64 segments and 65,507 B. A coalesced datagram fits a 64 KiB slot. An unconnected socket without `IP_RECVERR` gets no ICMP errors. No option needs a privilege; `UDP_GRO` needs Linux 5.0. |
| DTLS | A ClientHello fits one datagram, as `DTLSv1_listen` requires. The error queue is empty before each call. Each session stays on one thread. A node key with a compressed point connects. |
| Files | `O_DIRECT` buffers, offsets and sizes are multiples of 4,096. A file is never synced again after a failed sync. |
| SQLite | Each `NOMUTEX` connection has its own mutex, and only one writes. Transactions are `IMMEDIATE`, so the busy timeout applies. The index is opened outside SQLite only while no connection exists; closing it would otherwise drop SQLite's locks. |
| Events | Each event has an ID and ends with an empty line. Responses are not cacheable. |

## Accepted differences

- **Default socket buffers.** A preloaded library reduced both requests to 212,992 B. A 32 MB block
  reached an empty pool intact in both runs: with 2,170 socket drops and 64.5 MB sent at
  `--max-upload-mbps 200`, and with 1,018 drops and 42.8 MB without a limit. `status` named the sysctl.
  The receiver lacked CPU time, so these counts do not describe an idle host. The excess bytes
  have another cause: a run at 200 Mbit/s without any drop sent 68.4 MB.
- **Replay window.** OpenSSL discards a record that 64 later ones have overtaken. That is 6 ms of
  reordering on a link at 100 Mbit/s. The transport repairs it as loss, but the simulator has no such
  window, so it is optimistic for `jitter_ms` at scale 1.
- **`Host`.** HTTP/1.1 requires 400 without it. The node ignores the header, because it has one site
  and `/v1` requires the token.

## Input files

Key and token files work with a byte order mark, CRLF and upper-case hex. Of 28 variants each of a
`config.toml` and a scenario (encodings, line ends, quoting, typing errors), none was misread. Five and
eight were rejected with the line and the cause. An empty file selects every default.
