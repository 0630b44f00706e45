# Reservations, and allocation failures in the API

## Reservations

**Problem.** Several buffers had the size that their input claimed. The figures are allocated plus mapped bytes in
version 0.3.0, from the `Reservation` tests unless they are marked as read from the code.

| Input | 0.3.0 | Change |
| --- | --- | --- |
| The largest header and its sample | 271 MB | No state per chunk until data of a chunk arrives: below 20 kB |
| That header and one fetched chunk | 271 MB | The slots double with the replies: below 4 MB |
| A manifest of 128 unknown transactions of 4 MiB | 1,074 MB | The list is mapped when it is first filled: below 1 MB |
| Counting the symbols for that manifest (by reading) | One run per strip of every row | Whole rows are counted arithmetically. |
| A draft of 1 MB | 545 MB | The prepared copy doubles by `mremap`: below 2.5 MB. Its minimum charge is deleted. |
| A chunked upload, or a `Content-Length` (by reading) | Up to 1 GiB | The buffer grows with the body. |

A publish call needs its final buffer early, because that one is recycled and has no page faults, and every growth
stops the hash thread. These are ms from the start of a 33 MB upload until the node has hashed it, as
0.3.0 / new. Each is the median of 30 alternating requests, on seven cores of a machine whose other load varied.

| Growth | With `Content-Length` | Chunked |
| --- | --- | --- |
| 32 times, and 2 times if chunked | 27.5 / 28.2, 24.7 / 25.4, 19.8 / 20.2 | 33.0 / 45.1, 26.5 / 36.9, 20.1 / 24.1 |
| 64 times (kept) | 16.9 / 16.4, 16.8 / 16.1, 15.7 / 16.0 | 18.8 / 19.9, 18.7 / 19.6, 17.9 / 19.4 |

A pool upload doubles its buffer: 56.7 / 53.2, 56.7 / 54.1 and 55.7 / 50.7 ms. In `compact_bench`, the match at
5% misses took 17.6 to 18.4 ms before and 16.7 to 18.2 after. Verifying a fetched block took 48.6 to 53.2 ms
before and 46.9 to 56.0 after; the new code was slower in four of those six pairs.

## Allocation failures

**Problem.** A JSON body of 11.7 MB aborted a node with 200 MiB of spare address space. The size of the tree was
only the trigger: `nlohmann::json` allocates in the destructor of every non-empty array or object, so a failed
allocation in any handler terminated the process.

| Option | Decision |
| --- | --- |
| Limit the number of values | Rejected: a valid producer set has 260,000, and small responses abort too. |
| Boost.JSON | Rejected without a trial: it changes the order of keys and the format of numbers. |
| A SAX handler for requests, and standard containers of serialized values for responses | Kept |

`ApiMemory.EveryAllocationOfARequestMayFail` fails the allocations of 16 requests from each one on. It found a second
abort, which reading had missed: a `std::promise` allocates its `broken_promise` error in its destructor.
