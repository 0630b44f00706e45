# Journal

Each page records one decision: the problem, the options with their numbers, and what failed. Its figures are those of the code at that time;
[docs/performance.md](../docs/performance.md) has the current ones. Rejected designs are in [experiments/](../experiments).

## Decisions in force

| Topic | Pages |
| --- | --- |
| Where the time goes | [separate-machines](separate-machines.md), [full-size](full-size.md), [machine-profile](machine-profile.md), [segment-sequence](segment-sequence.md), [capacity](capacity.md), [series-start](series-start.md), [any-traffic](any-traffic.md), [limit](limit.md), [simulator-calibration](simulator-calibration.md) |
| Formats | [wire-3](wire-3.md), [storage-5](storage-5.md) |
| Large blocks | [segments](segments.md), [large-block-cpu](large-block-cpu.md), [busy-cores](busy-cores.md), [fresh-memory](fresh-memory.md), [pool-log](pool-log.md), [scattered-blocks](scattered-blocks.md), [thread-placement](thread-placement.md), [upload-hashing](upload-hashing.md), [early-write](early-write.md), [handles](handles.md) |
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

## Checks of releases

[release-0.6](release-0.6.md) and [promise-check-0.6](promise-check-0.6.md) have the checks of the current one. These are of earlier versions:

[baseline-version](baseline-version.md), [measurements-0.2](measurements-0.2.md), [design-review](design-review.md), [documentation-check](documentation-check.md), [promise-check-0.3](promise-check-0.3.md), [final-promise-check](final-promise-check.md), [cost-of-the-fixes](cost-of-the-fixes.md)

## Earlier terms

The pages use the terms of their time. The code and the docs now have these:

| In the journal | Now |
| --- | --- |
| Standing trees | Precomputed trees |
| A peer's debt; a parent's price | Failure score; load cost |
| Earned stripes; allowance | Stripe quota; quota |
| Sponsor, payer | The descendant's producer, the charged producer |
| Disk rate | Storage rate limit |
| False delta | Invalid delta |
| The index's root | Checkpoint |

## Bugs

Each page has the cause and the fix of one bug. Many concern mechanisms that the header tree, the commit log and the compact bridge have replaced.
[Known issues](../docs/known-issues.md) lists everything that is open.

| Area | Pages |
| --- | --- |
| Open | [branch-beyond-both-allowances](bug-branch-beyond-both-allowances.md), [bridge-extension-block](bug-bridge-extension-block.md), [bridge-gossiped-invalid-block](bug-bridge-gossiped-invalid-block.md), [checkpoint-assumes-stale-tip](bug-checkpoint-assumes-stale-tip.md), [frozen-file-system-delays-exit](bug-frozen-file-system-delays-exit.md), [relaying-party-takes-links](bug-relaying-party-takes-links.md), [slow-sole-holder](bug-slow-sole-holder.md), [t95-under-heavy-load](bug-t95-under-heavy-load.md) |
| The bridge | [base-height](bug-bridge-base-height.md), [checkpoint-above-orphans](bug-bridge-checkpoint-above-orphans.md), [checkpoint](bug-bridge-checkpoint.md), [concurrent-backlog](bug-bridge-concurrent-backlog.md), [deep-reorganisation](bug-bridge-deep-reorganisation.md), [distant-copies-split](bug-bridge-distant-copies-split.md), [dropped-pending-blocks](bug-bridge-dropped-pending-blocks.md), [finality-conflict](bug-bridge-finality-conflict.md), [idle-connection](bug-bridge-idle-connection.md), [kill-after-undo](bug-bridge-kill-after-undo.md), [late-peer](bug-bridge-late-peer.md), [late-wrong-base-height](bug-bridge-late-wrong-base-height.md), [lost-block](bug-bridge-lost-block.md), [malformed-rpc-response](bug-bridge-malformed-rpc-response.md), [oversized-block](bug-bridge-oversized-block.md), [padded-block](bug-bridge-padded-block.md), [peer-catching-up](bug-bridge-peer-catching-up.md), [postponed-publication](bug-bridge-postponed-publication.md), [pruned-head](bug-bridge-pruned-head.md), [pruned-node](bug-bridge-pruned-node.md), [reconsidered-block](bug-bridge-reconsidered-block.md), [repairs-only-lowest-block](bug-bridge-repairs-only-lowest-block.md), [republishes-refused-chain](bug-bridge-republishes-refused-chain.md), [restart-ends-finality-delay](bug-bridge-restart-ends-finality-delay.md), [rpc-threads](bug-bridge-rpc-threads.md), [short-outage-ends-finality-delay](bug-bridge-short-outage-ends-finality-delay.md), [slow-copies-split](bug-bridge-slow-copies-split.md), [stripped-witness](bug-bridge-stripped-witness.md), [syncing-node](bug-bridge-syncing-node.md), [test-port-race](bug-bridge-test-port-race.md), [test-timeout-under-load](bug-bridge-test-timeout-under-load.md), [undone-rejection](bug-bridge-undone-rejection.md), [wait-ends-during-node-sync](bug-bridge-wait-ends-during-node-sync.md), [wait-never-ends](bug-bridge-wait-never-ends.md), [wiped-relay](bug-bridge-wiped-relay.md), [wrong-first-block](bug-bridge-wrong-first-block.md) |
| The Python client and the example ledger | [client-address-errors](bug-client-address-errors.md), [client-errors-outside-relay-error](bug-client-errors-outside-relay-error.md), [client-malformed-lengths-and-members](bug-client-malformed-lengths-and-members.md), [empty-address-file](bug-empty-address-file.md), [health-of-another-node](bug-health-of-another-node.md), [installed-ledger-example](bug-installed-ledger-example.md), [ledger-exits-on-pruned-side-branch](bug-ledger-exits-on-pruned-side-branch.md), [ledger-exits-on-transient-errors](bug-ledger-exits-on-transient-errors.md), [ledger-resubmitted-transaction](bug-ledger-resubmitted-transaction.md), [ledger-signs-unexecuted-proposal](bug-ledger-signs-unexecuted-proposal.md), [ledger-signs-with-second-key](bug-ledger-signs-with-second-key.md), [reconnect-timeout-exceeded](bug-reconnect-timeout-exceeded.md), [reset-during-connect](bug-reset-during-connect.md), [truncated-response-headers](bug-truncated-response-headers.md) |
| The testnet and the checker | [checker-accepts-missing-block](bug-checker-accepts-missing-block.md), [checker-restored-decisions](bug-checker-restored-decisions.md), [ineffective-partition](bug-ineffective-partition.md), [recovery-exceeds-observation-timeout](bug-recovery-exceeds-observation-timeout.md) |
| Drafts | [append-to-published-draft](bug-append-to-published-draft.md), [deleted-draft-keeps-memory](bug-deleted-draft-keeps-memory.md), [draft-behind-catch-up](bug-draft-behind-catch-up.md), [draft-creation-ends-published-draft](bug-draft-creation-ends-published-draft.md), [draft-outlives-its-height](bug-draft-outlives-its-height.md), [drafted-block-stops-at-distant-relay](bug-drafted-block-stops-at-distant-relay.md), [drafted-block-stops-at-failing-saves](bug-drafted-block-stops-at-failing-saves.md), [fetch-waits-for-draft](bug-fetch-waits-for-draft.md), [full-relay-ignores-drafts](bug-full-relay-ignores-drafts.md), [full-relay-limits-drafted-blocks](bug-full-relay-limits-drafted-blocks.md), [published-draft-keeps-memory](bug-published-draft-keeps-memory.md), [repeated-draft-creation](bug-repeated-draft-creation.md), [uncharged-draft-parts](bug-uncharged-draft-parts.md) |
| Peers and links | [audit-waits-behind-replies](bug-audit-waits-behind-replies.md), [dials-block-inbound-handshakes](bug-dials-block-inbound-handshakes.md), [handshakes-ignore-upload-limit](bug-handshakes-ignore-upload-limit.md), [ipv4-newcomer](bug-ipv4-newcomer.md), [long-partition-backoff](bug-long-partition-backoff.md), [outdated-id-blocks-dial](bug-outdated-id-blocks-dial.md), [probes-ignore-upload-limit](bug-probes-ignore-upload-limit.md), [reconnection-clears-debt](bug-reconnection-clears-debt.md), [repeated-rank-eviction](bug-repeated-rank-eviction.md), [single-subnet-network-splits](bug-single-subnet-network-splits.md), [subnet-link-limit](bug-subnet-link-limit.md) |
| Readiness and catch-up | [excluded-branch-prolongs-catch-up](bug-excluded-branch-prolongs-catch-up.md), [failing-saves-end-catch-up](bug-failing-saves-end-catch-up.md), [false-sync-depth](bug-false-sync-depth.md), [fetched-blocks-prolong-start](bug-fetched-blocks-prolong-start.md), [holder-restart-ends-catch-up](bug-holder-restart-ends-catch-up.md), [holder-restart-ends-later-catch-up](bug-holder-restart-ends-later-catch-up.md), [holder-restart-makes-peer-redundant](bug-holder-restart-makes-peer-redundant.md), [late-holder-restart](bug-late-holder-restart.md), [minority-backlog-prolongs-catch-up](bug-minority-backlog-prolongs-catch-up.md), [orphan-ends-readiness](bug-orphan-ends-readiness.md), [orphan-hides-catch-up](bug-orphan-hides-catch-up.md), [producer-change-ends-catch-up](bug-producer-change-ends-catch-up.md), [ready-beside-outdated-inbound-peer](bug-ready-beside-outdated-inbound-peer.md), [ready-during-delayed-backlog](bug-ready-during-delayed-backlog.md), [ready-while-far-behind](bug-ready-while-far-behind.md), [restart-beside-wiped-peer](bug-restart-beside-wiped-peer.md), [wiped-region-beyond-eight-hops](bug-wiped-region-beyond-eight-hops.md), [wiped-relay-restart-ends-start](bug-wiped-relay-restart-ends-start.md) |
| The storage rate limit | [backlog-out-of-order](bug-backlog-out-of-order.md), [disk-rate-remedy](bug-disk-rate-remedy.md), [new-burst-after-restart](bug-new-burst-after-restart.md), [restarts-raise-disk-level](bug-restarts-raise-disk-level.md), [second-branch-ends-sponsorship](bug-second-branch-ends-sponsorship.md), [stale-peer-ends-exemption](bug-stale-peer-ends-exemption.md) |
| Restored and upgraded indexes | [adopted-competitor-of-finalized-block](bug-adopted-competitor-of-finalized-block.md), [downgrade-hides-admitted-blocks](bug-downgrade-hides-admitted-blocks.md), [ignored-file-undoes-rejection](bug-ignored-file-undoes-rejection.md), [index-from-before-wipe](bug-index-from-before-wipe.md), [new-node-key-holds-ignored-file](bug-new-node-key-holds-ignored-file.md), [overlay-restore-deletes-blocks](bug-overlay-restore-deletes-blocks.md), [rebuild-deletes-incoming-block](bug-rebuild-deletes-incoming-block.md), [restore-after-rebuild-deletes-blocks](bug-restore-after-rebuild-deletes-blocks.md), [restore-hides-absent-block](bug-restore-hides-absent-block.md), [restore-hides-side-block](bug-restore-hides-side-block.md), [restore-into-mount-misleading-error](bug-restore-into-mount-misleading-error.md), [restore-narrows-key-range](bug-restore-narrows-key-range.md), [restore-readmits-revoked-blocks](bug-restore-readmits-revoked-blocks.md), [restore-revokes-configured-key](bug-restore-revokes-configured-key.md), [restore-revokes-ranged-key](bug-restore-revokes-ranged-key.md), [restored-finality-hides-block](bug-restored-finality-hides-block.md), [restored-index-deletes-blocks](bug-restored-index-deletes-blocks.md), [restored-index-erases-revocation](bug-restored-index-erases-revocation.md), [restored-index-readmits-unconfigured-key](bug-restored-index-readmits-unconfigured-key.md), [restored-node-key-deletes-blocks](bug-restored-node-key-deletes-blocks.md), [restored-orphan-reported-delivered](bug-restored-orphan-reported-delivered.md), [restored-rejection-across-gap](bug-restored-rejection-across-gap.md), [revoked-file-adopted](bug-revoked-file-adopted.md), [stale-undo-reverses-decision](bug-stale-undo-reverses-decision.md), [upgrade-during-prune](bug-upgrade-during-prune.md), [upgrade-narrows-key-range](bug-upgrade-narrows-key-range.md), [upgrade-on-full-disk-starts-no-version](bug-upgrade-on-full-disk-starts-no-version.md), [upgrade-reverses-unfinished-rejection](bug-upgrade-reverses-unfinished-rejection.md) |
| The producer set | [commit-overtakes-revocation](bug-commit-overtakes-revocation.md), [committed-producer-set-not-applied](bug-committed-producer-set-not-applied.md), [failed-readmission-erases-revocation](bug-failed-readmission-erases-revocation.md), [invalid-producer-set-changes-limits](bug-invalid-producer-set-changes-limits.md), [key-removal-procedure](bug-key-removal-procedure.md), [limits-file-prevents-start](bug-limits-file-prevents-start.md), [readmission-during-save-deletes-block](bug-readmission-during-save-deletes-block.md), [rejection-after-revocation-unrecorded](bug-rejection-after-revocation-unrecorded.md), [restarts-double-producer-set](bug-restarts-double-producer-set.md), [revocation-leaves-critical-alert](bug-revocation-leaves-critical-alert.md), [revocation-not-recorded](bug-revocation-not-recorded.md), [revocation-waits-for-backlog](bug-revocation-waits-for-backlog.md), [revocation-waits-for-directory-sync](bug-revocation-waits-for-directory-sync.md) |
| Ancestry and checkpoints | [ancestor-search-skips-new-peer](bug-ancestor-search-skips-new-peer.md), [checkpoint-erases-finality](bug-checkpoint-erases-finality.md), [damaged-file-hides-gap](bug-damaged-file-hides-gap.md), [descendant-above-two-gaps](bug-descendant-above-two-gaps.md), [descendant-of-rejected-block-held](bug-descendant-of-rejected-block-held.md), [head-keeps-wrong-checkpoint](bug-head-keeps-wrong-checkpoint.md), [mistyped-chain-name-stays-root](bug-mistyped-chain-name-stays-root.md), [orphan-causes-chain-gap](bug-orphan-causes-chain-gap.md), [orphan-search-not-repeated](bug-orphan-search-not-repeated.md), [peer-after-search-not-queried](bug-peer-after-search-not-queried.md), [prune-undo-below-checkpoint](bug-prune-undo-below-checkpoint.md), [rejected-descendant-relayed](bug-rejected-descendant-relayed.md), [rejected-orphan-accepted](bug-rejected-orphan-accepted.md), [rejected-waiting-block-hides-gap](bug-rejected-waiting-block-hides-gap.md), [replaced-checkpoint-stays-tip](bug-replaced-checkpoint-stays-tip.md), [restart-loses-older-gap](bug-restart-loses-older-gap.md), [second-checkpoint-erases-finality](bug-second-checkpoint-erases-finality.md), [unbounded-ancestor-search](bug-unbounded-ancestor-search.md), [undelivered-below-checkpoint](bug-undelivered-below-checkpoint.md), [wrong-checkpoint-remedy](bug-wrong-checkpoint-remedy.md) |
| Decisions and events | [api-opens-before-recovery-delivers](bug-api-opens-before-recovery-delivers.md), [decision-answer-from-later-status](bug-decision-answer-from-later-status.md), [deleted-delivery-not-reported](bug-deleted-delivery-not-reported.md), [failed-undo-keeps-cursors](bug-failed-undo-keeps-cursors.md), [nested-undo-order](bug-nested-undo-order.md), [prune-after-head-change](bug-prune-after-head-change.md), [pruned-event-after-undo](bug-pruned-event-after-undo.md), [pruned-event-precedes-status](bug-pruned-event-precedes-status.md), [publish-overlaps-decision](bug-publish-overlaps-decision.md), [reconnection-omits-pruned-event](bug-reconnection-omits-pruned-event.md), [repeated-invalid-event](bug-repeated-invalid-event.md), [repeated-publish-overtakes-decision](bug-repeated-publish-overtakes-decision.md), [restart-clears-retention-warning](bug-restart-clears-retention-warning.md), [save-ignores-decision](bug-save-ignores-decision.md), [second-prune-omits-pruned-event](bug-second-prune-omits-pruned-event.md) |
| Memory and threads | [completion-outlives-engine](bug-completion-outlives-engine.md), [engine-restart-loses-peers](bug-engine-restart-loses-peers.md), [engine-restart-repeats-damage](bug-engine-restart-repeats-damage.md), [failed-allocation-outside-engine](bug-failed-allocation-outside-engine.md), [fetch-state-per-declared-chunk](bug-fetch-state-per-declared-chunk.md), [publish-needs-threads](bug-publish-needs-threads.md), [start-skips-block-without-memory](bug-start-skips-block-without-memory.md) |
| The API, the commands and the package | [blocked-log-delays-exit](bug-blocked-log-delays-exit.md), [blocked-output-timeout](bug-blocked-output-timeout.md), [closed-descriptor-corrupts-index](bug-closed-descriptor-corrupts-index.md), [embedded-publish-skips-commitment](bug-embedded-publish-skips-commitment.md), [embedded-upload-limit-fails-a-check](bug-embedded-upload-limit-fails-a-check.md), [event-streams-exhaust-connections](bug-event-streams-exhaust-connections.md), [exit-status-of-invalid-value](bug-exit-status-of-invalid-value.md), [export-truncates-earlier-file](bug-export-truncates-earlier-file.md), [import-leaves-damage](bug-import-leaves-damage.md), [import-stops-at-refused-block](bug-import-stops-at-refused-block.md), [json-ends-at-nul](bug-json-ends-at-nul.md), [output-in-user-namespace](bug-output-in-user-namespace.md), [output-replaces-descriptor](bug-output-replaces-descriptor.md), [package-init-fails-on-node-of-root](bug-package-init-fails-on-node-of-root.md), [prune-command-under-asan](bug-prune-command-under-asan.md), [repeated-json-key](bug-repeated-json-key.md), [root-commands-break-service](bug-root-commands-break-service.md), [root-init-creates-files](bug-root-init-creates-files.md), [sandbox-refuses-documented-paths](bug-sandbox-refuses-documented-paths.md), [switch-to-directory-owner](bug-switch-to-directory-owner.md) |
| Disks and files | [bind-mount-hides-unmounted-blocks](bug-bind-mount-hides-unmounted-blocks.md), [compressed-btrfs-prevents-start](bug-compressed-btrfs-prevents-start.md), [failed-commit-applied-at-restart](bug-failed-commit-applied-at-restart.md), [failed-discard-blocks-commits](bug-failed-discard-blocks-commits.md), [full-btrfs-prevents-start](bug-full-btrfs-prevents-start.md), [held-without-file](bug-held-without-file.md), [lost-blocks-are-not-reported](bug-lost-blocks-are-not-reported.md), [read-error-advises-index-deletion](bug-read-error-advises-index-deletion.md), [read-error-deletes-block](bug-read-error-deletes-block.md), [replaced-file-is-not-reread](bug-replaced-file-is-not-reread.md), [returned-file-is-not-served](bug-returned-file-is-not-served.md), [saves-need-sixteen-inodes](bug-saves-need-sixteen-inodes.md), [shared-block-directory](bug-shared-block-directory.md), [transient-error-stops-serving](bug-transient-error-stops-serving.md), [undeletable-file](bug-undeletable-file.md), [unmounted-block-directory](bug-unmounted-block-directory.md), [unopenable-block-file](bug-unopenable-block-file.md), [wipe-of-linked-blocks-is-refused](bug-wipe-of-linked-blocks-is-refused.md), [wiped-mount-refused](bug-wiped-mount-refused.md) |
