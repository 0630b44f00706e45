# Fetch

**Problem.** The fetch must fill any downlink from 12 to 800 Mbit/s at 250 ms without being told the
rates, and a withholding, slow or lying peer must cost little.

## Decisions

These were chosen by reasoning; the alternatives were not built.

- **One chunk per request.** A request with 13 misses has about 52 B, for a reply of 2.7 kB. Batching
  would save under 2% and make cancellation, blame and retry partial.
- **Replies in 8 KiB parts.** A timeout can then measure progress inside a 4 MiB transaction, and the
  server copies a part in microseconds, so it needs no jobs.
- **Windows follow the delivery rate.** A latency target would collapse under loss, because ordered
  delivery delays most replies by a retransmission.
- **One deadline per peer** detects both silence and a slow sender: each byte extends it by the byte's
  duration at 1/32 of the fastest peer's rate.
- **A stalled peer holds no claims.** It keeps one duplicate request, whose reply ends the stall. A
  withholder therefore costs one timeout per connection, and an only holder is still retried.

## Window size

Utilization at 1% loss (`fetch_bench`: 10 peers, 250 ms, real transport, virtual time). The two
parameters were changed together.

| Downlink / peer uplink, Mbit/s | Window 3 RTT, server queue 2 RTT | Window 4 RTT, server queue 3 RTT |
| --- | --- | --- |
| 800 / 200 | 0.59 | 0.63 |
| 800 / 50 | 0.71 | 0.76 |
| 12 / 200 | 0.70 | 0.78 |
| 12 / 8 | 0.68 | 0.81 |
| 12 / 1 | 0.62 | 0.75 |

Wrong guess: that a reply takes at most two round trips under loss. With thousands of packets in
flight, some retransmission is often lost too. A larger window makes a new block wait longer behind
catch-up requests that are already sent; that cost was not measured.

The first row misses 70%. The limit was the transport's reassembly window: in a later run, windows of
4,096, 8,192 and 16,384 fragments (4.8, 9.6 and 19 MB per link) gave 0.60, 0.74 and 0.74, the last with a
request window of 128 MiB instead of 64. With 8,192, a request window of 96 MiB gave 0.72. Without
loss every row is between 0.81 and 0.90. Three withholders among ten peers lower 0.90 to 0.80.

## Fetching from pools

No option ever enabled `FetchConfig::fetches_from_pools`, and its code is now in `experiments/pool_fetch`;
[scheduler.md](scheduler.md) has its effect on t95. [pool-fetch.md](pool-fetch.md) has the design that replaced it.
The server announces its match first, because a request that arrived before it would
be refused. The client accepts a pool transaction only if its length and short ID match the manifest,
and then treats it like a match of its own, so a peer's false match is never blamed.

## Fault: several nodes and one holder

The final promise check found a block that arrived 26.7 s after six peers of its producer had restarted
with empty pools, which is after the end of observation. Each node walked the chunks from its own random
start. We had expected that to keep them apart, but a node skips what it gets from its peers, so all
cursors converged on the same gap and the holder sent about four copies. Simulated recovery times, in s;
one copy takes about 5:

| Change | `single-holder.toml` | `overlapping-faults.toml`, last fault |
| --- | --- | --- |
| Consecutive chunks | 20.9 | Over 26 |
| A random chunk that no fetching peer has | 13.7 | 16.2 |
| Also cancel at a sole holder what a peer announces | 12.9 | 6.8 |

The rest is collisions: these scaled blocks have 37 chunks, and eight nodes have at least two requests
each outstanding. Test: `test_single_holder_supplies_restarted_peers`.

`full-size.toml` still failed, and showed a second cause: a restarted node refused every stream on a new
link, even that of a producer, which can generate enough symbols for an empty pool. An announcement now
says whether it comes from a finished relay, and only those are refused. The two times above fell to 9.0
and 3.9 s, and `full-size.toml` recovers in 9.0 s.
The first version also accepted a producer's old streams, which lowered the catch-up rate of its restarted
peer to 68%. A producer's stream now counts as finished once half of its peers are complete.

## Fault: peers of one holder without links between them

A producer that was cut off for longer than its stream is retained is its block's only holder at the heal.
Its peers learnt the header from its held log, but their peers did not, so no chunk could travel between them
and the producer sent one copy to each. At 50% misses that violated promise 4, as the testnet observes it.
A fetching node now relays the header. Simulated time from the heal until all of 60 nodes hold the block, in s,
with uplinks of 50 Mbit/s at scale 16, seeds 1 and 2:

| Change | 5% misses | 30% | 50% (one copy takes 3) |
| --- | --- | --- | --- |
| Before | 5.8, 5.3 | 12.1, 14.4 | 18.1, 21.5 |
| Header relay, with the changes of [catch-up.md](catch-up.md) | 3.9, 3.5 | 8.4, 7.9 | 12.2, 11.4 |
| Also finish every started chunk before another | 3.9, 3.5 | 7.0, 6.6 | 9.7, 9.3 |

The request for the header is an empty announcement, which earlier versions ignore and never send, so the
wire version is unchanged. Rejected by argument: a server that prefers one client, because a faulty client
could keep that preference; and streaming the block again, which only its producer can do. Test:
`UnconnectedPeersOfASoleHolderExchangeChunksThroughOtherNodes`.

The same fetch explains why a producer that withholds for 1.5 s costs about 4.7 s: the stream never repeats
a symbol that it has sent, so the withheld manifest is gone, and every node fetches from one holder.

## Fault: a slow holder

A stalled peer's requests were cancelled after 2 s without a reply part, on the guess that it had dropped them. Eight
peers of a 0.2 Mbit/s node each get one 8 KiB part in 2.6 s, so every request was cancelled, for ever.

| Option | Decision |
| --- | --- |
| A longer timeout, or smaller parts | Not built: each only moves the limit, and version 0.2.0 requires the part size |
| Double the timeout after each cancellation | Not built: it ends, but wastes the slowest link's bytes |
| **Never cancel; send a request that every server refuses** | Its refusal follows every reply that is still coming |

With 12 wiped nodes and one holder at 0.25 Mbit/s (simulated, scale 16), no node held a block after 300 s. All now
recover in 72 s, which is 18% of the possible rate. The search for the same kind found two more instances: repeated
false announcements cancelled the requests to a sole holder each time, and the engine's fixed stall timeout discarded an
assembly whose parts were further apart.

## The server's budget

A request for one byte, or a cancelled one, made the server read a whole chunk, and links were served in the order of
their IDs. Limiting bytes read would also limit a correct catch-up, so the budget counts only work beyond the bytes sent.
A subnet that reconnects for each request gets 4.4 GB in 10 s from a modelled disk that could read 42 GB. The price is that a
catch-up with a full pool gets about two nominal blocks per second from each holder's disk, by calculation.
