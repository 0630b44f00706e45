# DTLS, sockets, threads and the HTTP server

The daemon adds encryption, system calls and thread switches to every packet of the sans-I/O engine.
It must also be cheap when idle, because 1,000 processes share one host in the testnet.

All figures come from two processes on loopback, on a 2-core host that was compiling at the same time
(load average 2 to 7). CPU times are therefore more reliable than wall times. An option without a
figure was rejected by reasoning and was not built.

## Event loop and socket

The network thread waits on two descriptors, so it uses one `ppoll` with a nanosecond timeout. Asio was
the first plan; it has no call for `recvmmsg` or control messages, and each pacing deadline would cost
an additional `timerfd_settime`. An iteration is at most one `ppoll`, one `recvmmsg` and one `sendmmsg`
for each 48 packets. Packets of one link become one GSO message while their sizes allow it; the earlier
kernel timings were 3.9 µs for a plain send and 0.16 µs with GSO and GRO.

A wildcard socket replies from the address that the peer dialled (`IP_PKTINFO`). That was checked as an
unprivileged user in a network namespace, for IPv4, IPv6 and IPv4 through an IPv6 socket.

Idle node with one peer: 4 threads, 2.2 MB of anonymous memory, 12 MB of shared file pages, 4.2
wake-ups and about 0.5 ms of CPU per second. Start-up costs 21 to 35 ms of CPU.

## Sessions

OpenSSL sees one record at a time through a custom BIO. The endpoint reads the unencrypted record
header to choose between an address's link and its pending handshake. ALPN carries
`blockrelay/<wire version>/<chain ID>`, so a mismatch fails in the handshake and both sides log it.
Flights are retransmitted every 300 ms, because OpenSSL's default of 1 s, doubling, would by itself miss
the goal of reconnecting within 1 s.

### A restarted node that does not dial

Its peers still have sessions, and would wait for their link timeout. The node therefore answers
undecryptable application data with a 23 B unencrypted alert, which makes the sender dial again while it
keeps the old link. Anybody can forge such an alert, and a completed handshake resets the link.

| Protection against forgery | From process start until the link is back |
| --- | --- |
| Act only after 1.2 s of silence, which is a missed keepalive | 1.06 to 1.14 s (3 runs) |
| **Quote 8 bytes of the tag of one of the last 16 records; an authentic packet within 50 ms cancels** | 0.37 to 0.97 s (6 runs) |

The 50 ms were later raised to 80 ms, because the transport delays an acknowledgement by up to 50 ms.
What remains is the wait for the peer's next keepalive, so the worst case is 1.08 s plus 4 round trips.
[Catch-up](catch-up.md) and [reconnection](reconnection.md) have since narrowed that case.
A restarted node that dials is back after 0.06 to 0.12 s, plus 3 round trips on a real network. An
observer on the path can still reset a link.

### Fault: a resumed server's first flight was discarded

Found by reading, then reproduced. A paused server's socket queues the ClientHellos of several dials.
On resumption it answers each with a HelloVerifyRequest that repeats the hello's record sequence number,
0 to 12. The client's replay window marks them all, and then discards the ServerHello flight, which
uses the same numbers. The client now passes only the first HelloVerifyRequest to OpenSSL. Test:
`ResumedServerConnectsWithoutRetransmission`.

### Simultaneous dials

The lower node ID stays the client, but a node knows only the ID that it *expects*. With an outdated ID
in one configuration, both can insist on being the client. A dial therefore yields after ignoring the
peer's hello for 1 s. Test: `ConnectsWhilePeerDialsAnOutdatedNodeId`.

### Wrong guess

An encrypted record that is shorter than its tag was expected to be fatal in OpenSSL. With the length
check removed, OpenSSL 3.0.22 discarded all such records. The check remains, because it also keeps the
alert shorter than its cause.

## Allocator

After four 32 MB blocks a receiver with a 168 MB pool had 287 and 295 MB of anonymous memory in two
runs. Fixing glibc's mmap threshold at 512 KiB gave 255 MB (one run), with no visible CPU cost. The
producer's 184 MB did not change.

## HTTP

Each connection has a thread and a blocking socket. Beast only parses, in one file. A body of known size
bypasses the parser and goes from the socket into the block's buffer, while other threads hash it.

| Operation | Server CPU | Wall time with one Python client |
| --- | --- | --- |
| One transaction in each request, keep-alive | 12 to 18 µs | 14,500 to 39,000 per second |
| Read a 33 MB list from memory | usually 3 to 4 ms | 0.6 to 2.2 GB/s |
| Read it from the store, with checksums | 11 to 13 ms; 26 to 57 ms on the first read | 0.9 to 1.2 GB/s; 0.2 to 0.5 on the first read |

A stored list is checked before the response starts, 64 MiB at a time. Overlapping the read with the
send would be faster, but damage would then truncate a response of status 200 instead of giving 503.

Two races shaped the handlers:

- An event is durable shortly before the engine applies it. A reader that saw `delivered` in that
  interval could get 409 for a child of that block. The stream therefore waits for the engine, and block
  states come from the engine. The usual case compares with the last applied event and needs no call to
  the network thread.
- Closing a socket with unread input resets it, so a client that is still uploading would lose the error
  response. The server half-closes and discards the input for up to 20 s.

### Fault: a valid request aborted the node

Beast 1.81 asserts that 5 bytes are buffered when it resumes a final chunk, but an empty chunked body can
be split after 4. The parser is correct without the assertion, so the API is built with
`BOOST_DISABLE_ASSERTS`. Test: `test_chunked_request_arrives_byte_by_byte`.

## Extended master secret and key renewal

OpenSSL 3 has no option that requires the extended master secret, and reports it only once the handshake has ended. The session
therefore checks it then, before it exports the packet keys, and sends `close_notify`.

A renewal that the accepting end started reversed the link's direction, and any renewal made the peer a newcomer, which a full node
refused. Changing the keys without ending the link would be cheaper, but a 0.3.0 peer resets its transport with each session. The
link therefore still ends, and its replacement inherits the direction and the peer manager's record. That record includes a running
audit, which a peer cannot escape by renewing.

## The cipher library's layout

intel-ipsec-mb's `gcm_key_data` has 1,008 B in version 1.3 and 1,264 B in 1.4 and 1.5, all with one soname. The program also reads
function pointers from the library's manager structure, so a larger key buffer would remove only one of two dependencies on a layout.
Falling back to OpenSSL beside any other version would be safe, but slow on exactly the newer systems. The library is therefore linked
statically, which grows the unstripped program from 6 to 21 MB and removes a dependency of 13 MB.

`net_bench`, encryption and decryption of 1,195 B, best of five in each of five alternating runs on a busy host: 598 to 643 ns shared,
591 to 610 ns static.
