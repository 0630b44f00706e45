# Limits, blocked threads and shared keys

**Problem.** Version 0.2.0 aborted on `bad_alloc`, never exited while its log pipe was full or a read hung, and
let two nodes with one key replace each other's links for ever. Each test of `tests/system/test_daemon.py`
fails on that version. Options without a figure were rejected by reasoning and not built.

## Failed allocations

| Option | Decision |
| --- | --- |
| Catch the exception in the event loop and continue | Rejected: any update of the engine may be half done, which could give a wrong answer |
| Run a failed job again | Rejected: jobs are not idempotent |
| A new-handler that waits for memory | Rejected: the waiting thread may be the one that would free it |
| Large allocations fail first, and their callers retry later | Kept: a mapping must leave 16 MiB below the limit, and unused buffers are released before it fails |
| Rebuild the engine from the store | Kept for all other allocations. The store is consistent at every instant, so this is the path that crash tests already cover. It costs every link one handshake. |

Worker threads used to start on demand, on the network thread, where a failure ended the process. They now
start with the node. `asio::thread_pool` joins its threads without stopping them when one fails to start
(by reading), so the pool runs an `io_context` on threads of its own.

## Shutdown

Neither `getaddrinfo` nor a disk read nor a write to a full pipe can be cancelled. DNS queries share nothing
with the node, so their threads are detached. Jobs use the store, so `Relay` must wait for them. The daemon
therefore has one deadline for everything, after which it exits without destructors. A test that replaces a
block file with a FIFO reaches that deadline.

## Two nodes with one key

A restarted node must replace its old link at once, from any address, so the first replacement cannot be
refused. The third change of address in quick succession is refused while the current link is alive.
Closing the link after the handshake would not tell the duplicate why, so the handshake itself fails, with
the alert `certificate_revoked`. A node that really moves three times waits 2.5 s and logs a wrong warning.

## A server with two addresses

A client that dials two addresses of one server has one source address, so the server sees two handshakes
from it and keeps only the later. The client now continues only the first dial that is answered, and drops
the other once it has a link.

## Handshake budget

The first version hashed hosts into 256 buckets for constant memory. Its own test failed, with 126 instead
of 128 admissions, because a subnet had already charged most buckets; a busy host would likewise have
locked out one innocent host in 256. Exact maps need no such bound, because an entry lives only until its
bucket is full again.

## Key renewal

DTLS 1.2 has no key update, and renegotiation is disabled. A new handshake from the same address already
replaces a link, also on 0.2.0, so renewal uses that. It depends on the record count alone: a timer would
reset all links of a node at the same moment.
