# The publish call on two busy cores

**Problem.** On [separate machines](separate-machines.md), the first header of a 33 MB block arrives 99 ms after the publish call, and each of those ms adds one to t95.

**Method.** `tools/measure_pair.py --block-mb 32 --busy-count 1 --mbps 400 --pause-s 0.25` on four cores of a loaded host. Figures are medians in ms of 36 blocks in three alternating
runs. Equal programs differ by about 3.

## Where the time goes

A sample of both cores at 10 kHz, for one call of 50 ms:

| CPU time, ms | |
| --- | --- |
| The ledger's `send`, of which 3 clear pages for the socket | 10 |
| The node's `recv`, and its parser | 9 |
| Transaction IDs; Merkle nodes | 20; 5 |
| The two busy threads | 45 to 55 |

With two thirds of both cores, the call would take 33 ms. The ledger's one thread gets a half to a quarter of its core, so its part alone takes 20 to 40. The manifest
then has 3.5 ms of CPU time, but takes 8, because a preempted thread waits for the kernel's next tick of 4 ms.

## Each change

| Change | Until the signed header | The receiver has the header | It has verified the block |
| --- | --- | --- | --- |
| Before: one thread hashes each batch with `run_in_parallel`, chunk by chunk | 48 (34 to 68) | 56 | 132 |
| **The request's thread queues tasks of 16 chunks, and waits only at a segment's end** | **40 (32 to 56)** | **49** | **127** |

Each batch had ended with a wait for a preempted helper. Sixteen chunks also fill the hash kernel's lanes at every level of the trees. The change removed a thread.

**The gain is smaller on a quieter host.** With the fresh seed 380420, 81dad78 against 4f56df9b, the receiver had the header after 48 and 44 ms, and verified the block after 115 and 111. By handles, it was
36 and 32, and 102 and 100. That is a tenth of the 56 ms by which the machines missed their target.

| Rejected, each against the row above in the same runs | Until the signed header | The receiver has the header | It has verified the block |
| --- | --- | --- | --- |
| A time slice of 1 ms for the request's thread | +1 | -2 | -4 |
| That, and eight threads instead of four | +3 | +1 | -2 |
| That slice, and all slices a third as long | 0 | -4 | -3 |
| A socket buffer of 2 MiB, which stays in the cache, and a slice of 0.3 ms | +6 | +5 | +1 |
| That slice, the manifest on one thread, and all threads for the receiver's gather and preparation | +1 | 0 | -8 |

The last gain needs symbols that arrive faster than the decoder is prepared. On the machines, the last nodes have 170 ms between the match and their last symbol, and small blocks would
wake more threads.

Taking the IDs from the pool was not built. It needs a second index by contents, and six cache misses for each transaction cost about as much as its hash. Handles exist for that.

The call is now within 7 ms of its share of the cores. The remaining 40 ms go away only with handles, a draft, or a higher priority than the ledger's.

## A large handle list

On 96 machines, the first header of 256 MB by handles took 238, 166 and 77 ms in three blocks. A segment's header names the size of the list, and an unknown handle must fail the request before
any segment. So the whole request and every length precede the first segment. The node also loaded every ID then, and wrote 28 MB of memory that no reservation covered.

These are CPU times from samples of three blocks each, with 1.2 million handles and 5% zeros, at a load average of 60.

| Change, each on top of the last | Lookups, ms | Memory written before the first segment, MB |
| --- | --- | --- |
| Before | 34 and 44 on a quieter host | 85, of which 28 fresh |
| Each segment loads its own IDs, and the handles, the offsets and the 5% use reserved memory | 68 to 70; 58% of the samples waited for the length, in a small page | 47 |
| **The handle's slot has the length** | **42 to 49** | **42** |

The first change alone gained nothing on one host, whose memory was warm: 100 against 99 ms until the receiver had the header. Both gave 101 (90 to 114) against 115 (114 to 126), in one run of three
blocks each. Their gain on fresh memory was not measured.

Of the remaining time, the upload takes 45 ms at a third of the cores, the lookups 30, and the first segment and its manifest 25. Looking up the handles while the 5% arrive could hide the lookups. It
was not built, because a slow client would then keep a snapshot of the whole pool alive, and a ledger's own block has few such transactions.
