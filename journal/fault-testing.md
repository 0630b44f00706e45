# Fault testing

## Problem

Each component had fault tests against substitutes for its neighbours: the stream against a counting
sink, the engine against a propagation that spreads nothing. The simulator joins the real
components, but its faulty nodes only corrupt or withhold data. Nothing tested a producer that signs
wrong data, a flood, or memory over a long run, on the components together.

## Options

- **More behaviours in the simulator.** Not built: a test needs control of single datagrams, and the
  fuzzer needs a network that starts in under a millisecond.
- **A small network of complete engines (chosen).** `tests/faults/harness` runs the real engine,
  stream, assembly and transport. A test signs any stream with `ForgedStream`. The engine's fuzz
  target uses the same network.
- **Memory by process totals.** Not built: a total includes the in-memory store and the other nodes.
  The tests destroy one engine and count the bytes that this frees. A second check requires that the
  total returns to its start when the network is destroyed, which finds unreachable memory.

## Faults found

| Fault | Evidence | Fix | Regression test |
| --- | --- | --- | --- |
| An abandoned block circulated for ever. A node announced its stalled stream on each new link, which restarted it on nodes that had released it. Such blocks fill their producer's budget. | With one reconnection per second, every node had released the block 5 times after 65 s, and was assembling it again. | A stalled stream gains a link only if the peer announces it. | `FaultyProducer.AbandonedBlockDoesNotCirculateOverNewLinks`, `StalledStreamResumesOverANewLink` |
| A slow stream postponed the fetch. The manifest's deficit was compared with the rate of all symbols, most of which were the body's. | At 50 datagrams per second, a block that a peer held had not reached every node after 1.5 s. | The rate counts only the manifest's share. | `FaultyProducer.SlowStreamDoesNotPostponeTheFetch` |
| Queue limits counted only payloads. A refusal of 4 B occupies about 100 B, so a peer that acknowledged nothing could exceed each limit about 25-fold. | 15.6 MB for one peer after 200,000 requests; 49 kB after the fix, because the peer now exceeds its request limit and is banned. | Each queued message counts 128 B more. | `Flood.FetchRequestsOfAPeerThatAcknowledgesNothing` |

The first fix of the slow stream omitted body symbols from the rate's samples until the manifest was
complete. They then entered the rate all at once, and postponed the fetch at 200 datagrams per
second, a case that had passed before. Scaling the rate when it is used has no such step.

## Wrong guesses

- 200 forced collisions among 4,000 transactions were expected to require a fetch. The stream
  decodes them alone, so the test now has no holder and counts the false matches.
- The memory limit was first 320 B per block, which underestimated the spare capacity of the held
  log's vectors: they grow from 512 to 2,048 entries between the two measurements. The limit is now
  the sum of the entry sizes and their largest spare capacity, 368 B.
- The first "abandoned" blocks were so small that one round of symbols decoded them.

## Memory

One node's engine and transport, in requested bytes. Blocks have 20 transactions.

| Held blocks | Under load | After 40 s idle (another node) |
| --- | --- | --- |
| 275 | 3,664,963 | 201,618 |
| 1,100 | 3,944,648 | 492,024 |

That is 352 B per block. The index keeps its entry of a pruned block, so pruning does not end the
growth.

| Flood | Inputs | kB at its end |
| --- | --- | --- |
| Headers of an unknown producer | 3,000 | 57 |
| Invalid signatures, each from a new node ID | 3,000 | 333 |
| Abandoned competitors | 1,000 | 664 |
| Abandoned blocks of 512 MiB | 1,000 | 2,825 |
| Complete competitors | 500 | 1,527 |
| Datagrams of unknown streams | 50,000 | 365 |
| Symbols without a descriptor | 50,000 | 372 |
| Interests and address requests | 50,000 each | 128 |
| Log subscriptions, never acknowledged | 50,000 | 125 |
| Fetch requests, never acknowledged | 200,000 | 49 |

These figures precede the reuse of mappings and other changes to the engine's cache. Afterwards,
the node under load has 5.2 and 5.5 MB, and the idle node grows by 363 B per block.

## Fuzzing

The 24 targets passed 13 seeds of mutations with g++ and no sanitizer: 13,000 inputs per parser and
1,300 for the engine. They found no fault.

libFuzzer ran each of the 24 targets for 5 s and the engine for 45 s more (4,982 inputs), and found
nothing. That is a smoke test, not a campaign. With all of UBSan, a library took 20 to 30 s of CPU
time, so the `fuzz` preset keeps only the arithmetic checks.
