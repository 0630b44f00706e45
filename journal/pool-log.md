# The pool log

**Problem.** On a 125 MB/s disk, a receiver verified a 320 MB block after 1.8 s and held it after 3.1 s, although it had had 95% of the bytes for a minute. At 33 MB
the disk took 120 ms after the verification on [separate machines](separate-machines.md). [storage-5.md](storage-5.md) has the format and the rejected permanent references.

## Result

`tools/measure_pair.py --busy-count 1 --disk-mb-per-s 125`: one program with `pool_log` off and `auto`, in three alternating runs. The three nodes shared four cores of a
loaded host. Figures are the median and the range of 6 warm blocks at 320 MB, 3.5 s apart, and of 12 at 32 MB.

| | 320 MB, off | 320 MB, auto | 32 MB, off | 32 MB, auto |
| --- | --- | --- | --- | --- |
| Receiver verified, ms | 1,801 (1,762 to 2,163) | 1,788 (1,758 to 1,801) | 271 (238 to 290) | 272 (253 to 293) |
| **Receiver held, ms** | 3,145 (3,009 to 3,507) | **1,805 (1,769 to 1,850)** | 506 (481 to 739) | **308 (274 to 344)** |
| Producer held, ms | 3,692 (3,568 to 4,123) | 1,242 (1,173 to 1,502) | 339 (322 to 417) | 117 (96 to 227) |
| Receiver's CPU, without the log's appends, ms | 1,306 | **1,437** | 146 | 136 |
| Its peak memory beyond the pool, MB | 540 | **562** | 145 | 147 |
| Its writes, without the log, MB | 326 | **349** | 33 | 35 |

The table below has ms from the verification until `held`, as the difference of the medians.

| | Block file | References at the save | References after the match |
| --- | --- | --- | --- |
| 96 separate machines, 33 MB | 120 | 41 to 54 | Not measured |
| The same, 130 and 326 MB | 310 at 326 MB | 12 to 32 | Segments do not differ |
| The pair, 32 MB; the host was busier for the middle figure | 235 | 85 | 36 |
| `machines/operators.toml`, simulated, one seed | 152 (median t95 978) | 34 (897) | 19; other changes also lowered t95 |

`capacity.toml` on 150 simulated nodes, with one seed, gained nothing after its first block: t95 was 5,405, 3,851 and 3,908 ms without the log, and 5,077, 3,890 and 3,862 with it. The
network is slower there than most of the disks, so the early write already hid them.

**Symbols are not saved.** A large block's tail is 12 to 32 ms. A whole block's is 36 ms on the pair, just above the 30 ms that would justify them. Only 13 ms of that are
the misses' bytes, which symbols would remove; the rest is two syncs and the wake-ups of threads on busy cores.

On separate machines, the last `held` followed the last verification by 240 to 370 ms for three of four 326 MB blocks. The cause was not traced.

## Costs

`storage_bench` and `pool_bench`, on two cores of the same host, with a 320 MB block and a pool of 2.9 million transactions:

| | Cost |
| --- | --- |
| A pool insertion | No further work on the ledger's thread. Logging takes 150 to 200 ns of CPU time and 8 B per transaction, beside 1,330 ns for an insertion into fresh memory. |
| The lookup of a block's references | 83 ns of CPU time per transaction, or 124 ms |
| A start with the block's reference file | 2.6 to 3.0 s, mostly cache misses and fresh pages |
| Restoring the pool, in the background | 4.9 s, of which a third or more is the kernel's zeroing of pages |
| Daily writes at 320 MB per minute, computed from 310 MB of log and 349 MB per block | 0.95 instead of 0.47 TB, plus the transactions that no block includes |

**Memory gets worse when blocks follow closely.** With a pause of 1 s instead of 3.5, the previous block was still deferred, and the peak was 894 instead of 556 MB.

## Decisions

| Question | Choice | Alternative, and why not |
| --- | --- | --- |
| How does a save learn the sequence numbers? | It looks up the verified IDs in the pool. | The prototype carried them through the matcher, which saves the 83 ns. But the producer, drafts and the fetch need the lookup anyway, and a false match lost the references. |
| When does a transaction get its number? | When the log takes it | At its insertion, removed transactions would leave gaps in a frame, or be written for nothing. |
| What does a start do with a reference file? | It resolves the block into memory, where it stays deferred. | Converting the file at once delays the start by the block file's 2.6 s, and fails on a full disk. |
| Who schedules the background writes? | The engine, as jobs of 64 ms, or of 12 ms while a block arrives | A thread of the store could yield sooner, but the simulator would not run the same policy. |
| When is the log on? | When 40 MiB, or a smaller block, takes the disk over 100 ms | The whole block's time would turn it on for fast disks, whose writes the segments' arrival hides. |
| Which writes measure the rate? | Bursts of at least 16 MiB | The log's own trickle fits a throttled disk's burst allowance, so it would turn the log off before each block. This was reasoned, not measured. |
| What does a restart restore? | The newest files, up to twice the pool's former size | The whole ring is mostly mined transactions, which slow every match. Logging removals costs a cache miss each. |
| Do drafts use references? | Only at the save, if they halve what the early write still lacks | A draft with notice is on disk already, and is written once. |

## What failed

- **A reference file whose sync had failed was removed lazily.** A restart found it complete and held its block, which the next power loss destroyed. The test that injects an error
  at each operation, and then restarts twice, found it. For the same reason a restart gives no sequence numbers to a log file's last frame.
- **A start without `pool/` deleted the reference files,** so the blocks did not return with the log.
- **A new log started at number 1,** and so overlapped a log that the operator restored later. A block that referred to the overlap was lost at the next kill. A new log now starts at the time in ns.
- **Restored transactions counted** as duplicates and in the status, although a ledger cannot know or remove them.
- **The first power loss load was too easy.** Twelve real power losses lost nothing, but in the last four at most one block depended on the log. The load now repeats logged transactions;
  after one SIGKILL with 5 MB/s per node, eight blocks did. Six further real power losses at 20 MiB/s lost nothing, with 34, 0, 19, 4, 40 and 0 such blocks.

## What the log does not fix

- **Recovery from a kill at 70% load.** `auto` does not log on a fast disk. In `overload/fault-at-peak.toml`, modelled with one seed, the node had every earlier block after 13.7 s, and after
  7.3 s if it was only paused and kept its pool. That bounds the gain of a restored pool; the rest lies in the fetch and the uplinks. On three saturated processes, once, `on` gave 12.0 s against 15.8.
- **A late pool.** A fetch samples the pool again while it changes, and so uses the restored transactions. A stream still matches only once.
- **The stand-in's 1.7 s of disk time.** With 47% misses, references just halve a block, which is the limit for their use, and 1,000 nodes on one disk would delay each other's
  saves with their logs and deferred files. The prototype measured no gain, and it was not run again.
- **Reads.** The API served a cold 320 MB block file in 315 to 455 ms, against 204 to 289 for a plain sequential read of it and 437 to 530 for a direct one. That disk has 8 MB of
  read-ahead; one with 128 kB and a long latency was not measured.
