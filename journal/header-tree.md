# One header tree

## Problem

In 0.5.0 a node learned of a block only once a peer had saved it, saved it whatever its ancestry, and deleted its header with it. Seven classes then reconstructed
ancestry, each with its own searches and timeouts, and an echo protocol guessed whether any node still had something to send. A review traced seven known issues and
35 fixed bugs to that. [Wire 3](wire-3.md#headers) and [format 5](storage-5.md) gave the outline, and `docs/protocol-sync.md` has the result.

## Decisions

The alternatives were rejected by argument, except where a number is given.

| Question | Chosen | Rejected, and why |
| --- | --- | --- |
| Where the tree lives | In SQLite. Memory has only unsaved headers and those of blocks in progress. | All in memory: about 400 MB for a million headers. |
| When a streamed header is saved | With its block, or with the first descendant that is saved. A peer's listing forces a commit only after 1 s. | At its announcement: that commit could delay the block's own, and an abandoned announcement would be pending for ever. |
| What the header log carries | IDs from `min_height` on; the headers follow on request | Whole headers cost 300 B instead of 40 for each block and new link. Exchanging leaves needs a backward walk, whose headers cannot be saved until it ends. |
| Its messages | Five new types | A byte that names the log would change the five old ones per link. |
| Rejected headers | Skipped in the log, but served as ancestors | Listed: a newcomer would have a pending block that no peer will ever supply. |
| A header's quota | 1 KiB in a second bucket | 64 KiB of the storage rate: a delayed backlog would use the rate that its blocks wait for, and its other headers would get 404. |
| The table | `headers` beside `blocks` | Merging them rewrites every row in the migration, and `events`, `marks` and `held_log` all use the `held` sequence as their key. The price is a second copy of each unpruned header. |
| Downloads | Still driven by the held logs | Pending headers do not say who holds a block. |
| Depth | 64 | 16 would save 48 one-way delays when a whole network restarts, but a wrong 404 matters more. |
| An unreachable peer at a start | Ready after 2 s, and 404 only after 10 s | One timeout for both either delays every such restart or denies blocks. |
| A checkpoint above a gap | A rejection below the gap gets 409 | Fetching the gap's headers backwards costs the whole chain, for blocks that a prune removes anyway. |

The questions that remain about unheld blocks, which are the gaps below waiting blocks, the pending heights and the exclusion of a delayed branch, are one read of
the index (`TreeSummary`). It runs only during a catch-up or while a block waits.

Each change of the tree is a header in `append_events`, or a rejection or its undo, so the commit log needs only its records 3, 6 and 7 for it.

## Results

"Before" is the tree's parent commit. Simulations are modelled and use the same seeds. Process runs shared four cores with other work.

| Measurement | Before | After |
| --- | --- | --- |
| `default.toml`, mean t95 of 15 blocks | 408 ms | 409 ms |
| `overload/burst.toml`, worst block, 3 seeds | 3.81 to 3.84 s | 3.71 to 3.78 s |
| `overload/burst-under-load.toml`, the same | 5.60 to 5.67 s | 5.61 to 5.68 s |
| `overload/fault-at-peak.toml`, worst block, mean of 7 seeds | 12.8 s | 13.1 s; with one seed, blocks over 1 s lasted 11 blocks longer |
| `overload/sustained.toml` with 40 blocks, mean `delivered_t95_ms`, 1 seed | 1.59 s | 1.51 s |
| `catch-up.toml`, 7 blocks after a kill or wipe, 2 seeds: rate; first data | 90 to 91%; 250 ms | 88 to 91%; **296 ms** |
| Processes: a wiped node's CPU time for 6,000 blocks of 200 B, 3 runs | 11.6 to 14.0 s | 12.0 to 17.7 s |
| Processes: 24 nodes with round trips up to 240 ms restart at once, until all are ready | 14.3 s with the echo at depth 64; 3.0 s before that depth | **9.4, 9.5 s** |
| Start with a million pruned blocks (rows inserted by SQL): CPU time; index | 0.5.0: 12 to 13 s; 187 MiB | 12 s; **610 MiB** |
| Its upgrade from format 4: CPU time; peak memory | | 23 s; 260 MB |
| Lines of `sync`, `engine`, `index` and `storage` | 17,536 | 17,485; 17,800 after the split of `NodeEngine` |

A header from a log has its signature checked once for each log, which probably explains the CPU time. The start took 17 s until its check got a page cache of 128 MiB.

### One client for both logs

`SyncClient` and `HeaderClient` each had subscriptions, credit, lookups, requests and cursors. `LogClient` now has them once. The held log's reader also returned
to a producer's skipped entries with two subscriptions, and ordered the cursors for that. It now takes them from the tree, by producer and height.

Driving every download from the pending headers was designed and rejected. A header does not say who holds its block, so each link would ask for every pending header at each
connection, also for those that nobody holds. A wiped region would need a second position per link and producer, and unsaved headers a third source. It was no shorter.

## Wrong guesses

- Saving every ancestor that a tracked child retains spread the headers of abandoned announcements through the network. They are now saved only with a descendant.
- A request for an update first used a past time as its deadline. The loop measures its lateness against that deadline, so the node would have reported an overload.
- Fetches at the next height at first restarted no timeout. A node behind a slow wiped peer and one liar was then ready at height 4 of 45.
- A rejected header left memory as soon as it was saved, so the delta of its child was composed before a lookup refused it. The highest 16 now stay.

## What no node can know

- **A wiped node whose only voter lies.** A peer that reports an empty log and the greatest depth sends exactly what the seed of a new chain sends. Any rule that waits
  here also keeps every new network from starting. Give a node two voters.
- **Which of two voters lies about catching up.** It costs 10 s, and 70 s if the liar is the only voter, because a correct peer may be reading a long log.
- **Whether a pending block still exists.** A holder may be several hops away or offline, so the block stays pending until its height is pruned or finalized.
- **A branch beyond both allowances** ([bug](bug-branch-beyond-both-allowances.md)). The tree shows that a producer has built on it, but not that the producer is
  correct. An exemption for ancestors of a block that the ledger names would need a call that names an unheld block; the API has none.

## Found later

- **An excluded backlog kept a node unready** in 7 of 96 runs of `test_blocks_announced_before_the_delay_are_no_catch_up` on a busy host. The exclusion was marked from the branch's
  lowest header in memory. The likely cause is that this block was saved during the check and left the memory, so that nothing was marked. With the backlog's own header marked too, none of 112 runs failed.
- **A peer on a full disk cannot save headers,** so its depth stays low, and a node behind it is ready after the 70 s timeout. It then answered 404. Three changes fix that:
  - The peer lists its unsaved headers, which covers any region behind it, for up to 2,048 headers.
  - Beyond those it reports depth 0, and no timeout runs while all voters do. Two tests had demanded opposite answers to that input. A wrong 404 matters more than a sole voter's false claim.
  - The timeout no longer sets the depth to 64. The node follows its best voter instead, so a line of nodes behind the peer answers 503.
  - Nodes that are each other's voters still counted up after the timeout, and answered 404. Never ignoring a peer would let one liar keep a restarted network at 503 for ever. The full disk differs
    from the liar in its evidence: valid headers above the tip whose blocks nobody supplies. While a node has those and no complete peer, it keeps following its lowest peer. If the region already holds every
    block that the full peer lists, it receives exactly what a liar sends, and counts up as in a partition.
- **An old block's header stayed in memory** in one of the random seeds (8803010). A producer that streams a block again adds its header without a lookup, so it counted as an unsaved ancestor
  for as long as a child was cached. Only an unsaved child now retains its parent.
- **A node two hops from the holder answered 404,** once, on a busy host. The likely cause, which a simulated test reproduces: an entry of the header log waited for its request, the header was announced meanwhile,
  and the entry was resolved just after the tree's update. The relay between them counted as settled, reported depth 64, and saved and listed that header only 1 s later. A source that is newer than the
  update now keeps the tree unsettled.
- **Unconnected ancestors stay in memory** in one of 5,280 random seeds (8932621). This is open. Both holders of a header were wiped while its descendants were being announced. Other nodes requested the ancestors
  of those announcements, and their peers answered from memory, with unconnected headers. A reply makes its sender a source, as an entry of its log does, so those headers outlast the announcement until the link closes.
  The limit per peer bounds them. Two fixes are untried. Omitting unconnected headers from replies would miss a connected, unsaved path that its sender later abandons. Recording no source for a requested
  ancestor needs another way to charge it to a peer's limit.
