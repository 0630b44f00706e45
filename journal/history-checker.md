# An independent history checker

## Problem

The testnet checks the promises with the relay's own header, hash and Merkle code, and computes its own
headline figure. A defect that both share, or a lenient eligibility rule, would pass unnoticed. The
checker was therefore written in Python from the specifications and `docs/`, without reading `src/` or
the testnet's checks.

## Decisions

- **Possible and confirmed state.** A prune or producer update takes effect at an unknown time before
  its reply. A linearizability search is unnecessary: the prune height only rises and updates are
  sequential, so two bounds decide every rule.
- **Promise 4 from every holder.** Following only the producer's component would excuse every loss after
  the producer is killed. The checker starts from all correct holders.
- **Pruning is evaluated per event.** Ignoring all events below the final prune height would leave most
  of a log unchecked. An event is exempt only if a prune could have deleted it when it was read.
- **Broken nodes wrap the real daemon.** Editing a recorded history tests only the rules. A wrapper also
  shows that the testnet records the evidence. The testnet waits for all connections before it publishes,
  so promise 4's broken node connects and refuses every block.

## Results

The host had 2 cores and a load average of 20 to 60, so only CPU times are meaningful.

| Check | Result |
| --- | --- |
| Root of the real 32 MB block | Equals the specified root; 0.25 s of CPU |
| Synthetic history, 1,000 nodes and 20 tiny blocks (40,000 events, 20,001 reads) | 1.5 s of CPU |
| 14 process runs, 10 nodes, scale 32, 16 MB before scaling, up to 1% loss, pool load; every fault kind alone and combined, on producers too, with forks (seeds 100 to 111, 200, 201) | No violation of promises 1 to 4 or of an API guarantee. Seed 101 missed promise 5 |
| 74 random simulator seeds (70001 to 70014, 80001 to 80060) | No violation |

In seed 101 the first block's t95 was 3,335 ms with the CPU 100% busy. The same scenario's worst t95 in
the simulator is 769 ms, which suggests the host; the seed was not repeated on an idle one. In the
simulator its killed nodes needed 3.6 s to recover at most three 0.5 MB blocks, which no rule limits.

## Wrong guess

The checker first kept a node ineligible for ever after it had corrupted data, because its bans may last.
`report-mismatch` exposed the difference in seed 70004. The testnet's reading is the specified one and is
stricter, so the checker now excludes such a node only from the liveness rules. The regression test is
`test_a_node_is_eligible_again_after_it_stops_corrupting`.

## Simulated life cycles

The random simulation's life cycle first had only its own assertions. It now writes every request to a
history, and 13 of 13 (the even seeds from 2 to 26) pass the unchanged checker. To show that the records
carry evidence, `test_checker_detects_unrecorded_requests` deletes the `prune`, `set_producers` or
`pool_remove` records and expects the corresponding violation. The simulator has no HTTP layer and
generates `pool_epoch` itself, so only the recorded real nodes test the node's own epoch.

## The ledger's decisions

Prune heights used to be monotonic, so "possibly pruned" was one comparison. An undo ends that. Every durable
setting is now a `Register`: the set of values that it may have had in an interval, given that a request
without a reply may have taken effect. A restored block has no second event, so only its final read shows
that promise 4 holds after an undo.

`tools/check_life_cycle.py` applies these rules to three processes. Its first 16 full runs (100 retained
heights, about 510 blocks and 25 kills per round) had no safety violation, but all failed the disk check:
the index grew by about 450 B per deleted block, against a limit of 300. SQLite's `dbstat` showed leaves
that were 28% full, because clearing a header shrank its row in place and the key only grows. The store now
frees those pages, and the growth is about 240 B, which is the entry that lets a read answer 410. The short
system test had passed throughout: its 100 blocks stay within the allowance for whole pages.

Of the next 13 runs, each with 61 to 89 kills if it finished, 12 passed. In the other, a publish call that was
repeated 12 ms after a restart got 200 with `delivered` false, because recovery had logged only `held`, and
the block's child got 409. With cached ancestry, checking one such history takes 5 s of CPU.

**Wrong guess.** A test of the gap warning saw a node stay ready, and the readiness timer was blamed. There
was no gap: the peer's retained stream had supplied the block that it had pruned. The test now restarts it.

The 0.2.0 client, example ledger and API tests pass 61 of 63 against the new program. The other two assert
that a foreign `stream_key` is refused, and that the status has no further fields.
