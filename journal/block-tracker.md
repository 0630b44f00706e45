# One owner for each block

## Problem

In 0.2.0 a block's state lay in 19 containers of 11 classes. `NodeEngine` implemented six callback
interfaces, each with its own rule about re-entry. Three predicates admitted headers, and three
mechanisms handled a miss in the working set. Rejection, finality and a disk limit would each have
had to be added to all three predicates.

## Options

The choices below were made by reasoning; only the chosen ones were built.

| Question | Chosen | Not chosen |
| --- | --- | --- |
| Does a record own its assembly? | No. The tracker is a pure state machine, and the engine keeps one assembly per assembling record. | Owning it removes one map, but the reference model would need a stream, a fetcher and a job runner. |
| Is `lookup` a record? | No. An offer waits in a queue of its link. | Any peer could create shared state without a signature. |
| Are `held` and `delivered` records? | No. They are index entries. | Memory would grow with the chain (bounded-index.md). |
| How does a decision wait for the disk? | It changes nothing, and is repeated with `IndexLookups`. The API already did this. | Loading the entry into the working set fails when a flood evicts it first. |
| Where are signatures checked? | On a worker for held logs and for a peer beyond its budget; at once for an announcement. | A worker for announcements adds two wake-ups to every hop, to save the network thread one check per block. |
| How does the stream get an answer? | An action, answered before the next input. | A callback. Per datagram, the engine now tests one inline flag. |

Two read-only views remain: the fetch server asks which blocks are in memory, and synchronisation asks
whether a block has a record. Actions would have doubled the states of their requests.

## Results

`src/engine` went from 4,673 to about 2,300 lines. Most of the difference moved to `index`, `sync`,
`diagnostics` and `peers`; the code did not shrink overall, because the ledger's decisions were added.

The 47 fault tests passed with unchanged assertions. The reference model runs 40 seeds of 600
operations. It covers admission, holders, budgets, the window, stalls and rejections, but neither
lookups nor fetched data, which the engine's other tests cover. It found no defect in the tracker.

## Mistakes caught on the way

- The working set assumes that every child of a delivered block has a later event. A rejected or
  restored child has none. The working set is now cleared by such a decision, and a start loads only
  the events after the last gap in their sequence numbers.
- Resetting the peers' cursors in memory after an undo is not enough: a crash brings the saved ones
  back, and the restored blocks are never offered again. A durable count of undos, written before the
  undo, is now part of the cursors' digest.
- A prune that ran during a publish made the call fail although the block was spreading. The prune now
  waits for earlier saves, and later publishes below it get 409 before anything is sent.
