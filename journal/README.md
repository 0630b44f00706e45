# Journal

Each page records one decision: the problem, the options with their numbers, and what failed. Its figures are those of the code at that time;
[docs/performance.md](../docs/performance.md) has the current ones. Rejected designs are in [experiments/](../experiments).

## Decisions in force

| Topic | Pages |
| --- | --- |
| Where the time goes | [separate-machines](separate-machines.md), [full-size](full-size.md), [machine-profile](machine-profile.md), [segment-sequence](segment-sequence.md), [capacity](capacity.md), [any-traffic](any-traffic.md), [limit](limit.md), [simulator-calibration](simulator-calibration.md) |
| Formats | [wire-3](wire-3.md), [storage-5](storage-5.md) |
| Large blocks | [segments](segments.md), [large-block-cpu](large-block-cpu.md), [busy-cores](busy-cores.md), [fresh-memory](fresh-memory.md), [pool-log](pool-log.md), [scattered-blocks](scattered-blocks.md), [thread-placement](thread-placement.md), [early-write](early-write.md), [handles](handles.md) |
| Compact blocks and coding | [short-ids](short-ids.md), [sorted-blocks](sorted-blocks.md), [erasure-code](erasure-code.md), [symbol-authentication](symbol-authentication.md), [hashing](hashing.md), [pool](pool.md), [reconstruction](reconstruction.md), [reconstruction-passes](reconstruction-passes.md), [block-cpu](block-cpu.md), [cheaper-node](cheaper-node.md) |
| The stream's schedule | [network-schedule](network-schedule.md), [standing-trees](standing-trees.md), [serial-stages](serial-stages.md), [silent-producer](silent-producer.md), [planner-rules](planner-rules.md), [surplus-symbols](surplus-symbols.md), [false-claims](false-claims.md), [earned-stripes](earned-stripes.md), [fair-shares](fair-shares.md), [fetch](fetch.md), [pool-fetch](pool-fetch.md) |
| Drafts | [drafts](drafts.md), [draft-ownership](draft-ownership.md), [early-reading](early-reading.md) |
| Transport | [rate-control-states](rate-control-states.md), [delivery-estimate](delivery-estimate.md), [downlink-grants](downlink-grants.md), [slow-downlinks](slow-downlinks.md), [packet-overhead](packet-overhead.md), [packet-path](packet-path.md), [network-cpu](network-cpu.md), [dtls-and-sockets](dtls-and-sockets.md), [reconnection](reconnection.md) |
| Peers | [discovery](discovery.md), [open-network](open-network.md), [tcp-fallback](tcp-fallback.md) |
| Synchronisation and overload | [header-tree](header-tree.md), [overload](overload.md), [catch-up](catch-up.md), [disk-rate](disk-rate.md) |
| Engine and storage | [block-tracker](block-tracker.md), [block-ownership](block-ownership.md), [ledger-decisions-index](ledger-decisions-index.md), [bounded-index](bounded-index.md), [full-disk](full-disk.md), [reservations](reservations.md), [process-limits](process-limits.md), [producer-changes](producer-changes.md) |
| Interfaces and operation | [api](api.md), [operator-tools](operator-tools.md), [deployment](deployment.md), [compact-bridge](compact-bridge.md), [assumptions](assumptions.md) |
| Testing | [simulator](simulator.md), [link-emulator](link-emulator.md), [several-hosts](several-hosts.md), [baselines](baselines.md), [history-checker](history-checker.md), [fault-testing](fault-testing.md), [parser-fuzzing](parser-fuzzing.md), [sanitizers](sanitizers.md), [parallel-ci](parallel-ci.md), [machines](machines.md) |

## Decisions that later ones revise

| Page | Revised by |
| --- | --- |
| [scheduler](scheduler.md) | [standing-trees](standing-trees.md), [false-claims](false-claims.md), [network-schedule](network-schedule.md) |
| [transport](transport.md) | [rate-control-states](rate-control-states.md) |
| [rate-control](rate-control.md) | [rate-control-states](rate-control-states.md) |
| [synchronisation](synchronisation.md) | [header-tree](header-tree.md) |
| [storage](storage.md) | [storage-5](storage-5.md), [pool-log](pool-log.md) |
| [side-blocks](side-blocks.md) | [disk-rate](disk-rate.md) |

## Checks of earlier versions

[baseline-version](baseline-version.md), [measurements-0.2](measurements-0.2.md), [design-review](design-review.md), [documentation-check](documentation-check.md), [promise-check-0.3](promise-check-0.3.md), [final-promise-check](final-promise-check.md), [cost-of-the-fixes](cost-of-the-fixes.md)

## Bugs

Each `bug-*.md` has the cause and the fix of one bug. Many concern mechanisms that the header tree and storage format 5 have replaced.
