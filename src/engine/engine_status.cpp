// What the engine tells the ledger and the operator about its state.
#include <fmt/core.h>

#include <algorithm>

#include "engine/node_engine.h"
#include "index/records.h"

namespace blockrelay {
namespace {

/// Exceeds the interval of the retries, so the warning lasts while they fail.
constexpr Duration kAllocationWarningDuration = 60s;

constexpr std::string_view kNoPeersMessage =
    "no known peer is reachable; check the peers' addresses, their chain name and the UDP "
    "firewall, or add a peer";

constexpr std::string_view kRetentionMessage =
    "retain_height_count deletes only blocks below the finalized block, and the tip has risen {} "
    "heights since finalized_height={}, so the disk is filling; have the ledger send finalized_id "
    "in PUT /v1/head, or run `blockrelay set-head` with --finalized";

}  // namespace

std::optional<OperatorWarning> NodeEngine::find_stalled_worker() const {
  const auto duration = context_.job_runner.find_stall_duration(/*uses_disk=*/false);
  if (!duration) return std::nullopt;
  return {{WarningKind::kStalledWorker,
           fmt::format("cannot process blocks: a worker's job has not finished for {:.0f} s; check "
                       "the host's CPU load and swapping",
                       to_seconds(*duration))}};
}

std::vector<OperatorWarning> NodeEngine::list_warnings(TimePoint now) const {
  std::vector<OperatorWarning> warnings;
  if (peers_.is_isolated(now)) {
    warnings.push_back({WarningKind::kNoPeers, std::string(kNoPeersMessage)});
  }
  if (const std::string error = chain_.describe_disk_failure(); !error.empty()) {
    warnings.push_back({WarningKind::kStorageFailure,
                        fmt::format("cannot save: {}; if the disk is full, free space, or run "
                                    "`blockrelay prune` or `blockrelay reject`; saves then resume",
                                    error)});
  }
  if (const auto warning = find_stalled_worker()) warnings.push_back(*warning);
  if (chain_.tracker.get_count(BlockTracker::State::kDelayed) > 0) {
    const auto delayed = std::ranges::find_if(chain_.tracker.get_records(), [](const auto& entry) {
      return entry.second.state == BlockTracker::State::kDelayed;
    });
    warnings.push_back(
        {WarningKind::kStorageBudget,
         describe_refusal(delayed->second.summary.header, RefusalReason::kStorageBudget)});
  } else if (peers_.holder_client.has_skipped_delayed_blocks()) {
    warnings.push_back(
        {WarningKind::kStorageBudget,
         describe_refusal(transfer_.last_delayed_header, RefusalReason::kStorageBudget)});
  }
  if (const OperatorWarning* stall = peers_.chain_monitor.find_stall();
      stall != nullptr && std::ranges::count(warnings, stall->kind, &OperatorWarning::kind) == 0) {
    warnings.push_back(*stall);
  }
  if (const auto& blocks = chain_.index.get_damaged_blocks();
      !blocks.empty() && now - chain_.get_last_repair_time() >= ReadinessTracker::kCatchUpTimeout &&
      std::ranges::count(warnings, WarningKind::kChainGap, &OperatorWarning::kind) == 0) {
    warnings.push_back(
        {WarningKind::kChainGap,
         fmt::format(
             "no peer supplies the {} held blocks whose files are damaged or missing, from block "
             "{} on; run `blockrelay import` with them, add a peer that holds them, or prune them",
             blocks.size(), format_checkpoint(*blocks.begin()))});
  }
  if (const auto height_count = chain_.decisions.find_retention_lag();
      height_count && !peers_.readiness.is_catching_up()) {
    warnings.push_back(
        {WarningKind::kStalledRetention,
         fmt::format(kRetentionMessage, *height_count, chain_.index.get_finalized_height())});
  }
  if (transfer_.allocation_failure &&
      now - transfer_.allocation_failure->second < kAllocationWarningDuration) {
    const SignedHeader& header = transfer_.allocation_failure->first;
    warnings.push_back({WarningKind::kOutOfMemory,
                        fmt::format("out of memory for block_id={} of {} bytes; raise the memory "
                                    "limit or lower max_pool_bytes; the block is retried",
                                    to_hex(header.block_id), header.header.get_list_bytes())});
  }
  const auto revoked = std::ranges::find_if(configured_producers_, [&](const Producer& producer) {
    return !chain_.validator.get_producers().contains_producer(producer.key,
                                                               chain_.index.get_tip().height + 1);
  });
  if (chain_.has_ledger_producers() && revoked != configured_producers_.end()) {
    warnings.push_back(
        {WarningKind::kRevokedProducer,
         fmt::format(
             "producer={} is configured but not in the ledger's set at the next height, so a "
             "node without this commit log would trust "
             "it again; remove the option, unless the chain has its blocks "
             "above the checkpoint",
             to_hex(revoked->key))});
  }
  return warnings;
}

EngineStatus NodeEngine::get_status(TimePoint now) const {
  using State = BlockTracker::State;
  const IndexTotals& totals = chain_.index.get_totals();
  EngineStatus status{.is_catching_up = peers_.readiness.is_catching_up(),
                      .has_all_headers = peers_.readiness.has_all_headers(),
                      .tip = chain_.index.get_tip(),
                      .head = totals.head,
                      .finalized = totals.finalized,
                      .has_ledger_producers = chain_.has_ledger_producers(),
                      .prune_height = totals.prune_height,
                      .peer_count = peers_.links.get_active_links().count(),
                      .reachability = peers_.manager->get_reachability(),
                      .held_block_count = totals.held_count,
                      .undelivered_block_count = chain_.index.get_waiting_count(),
                      .assembling_block_count = chain_.tracker.get_count(State::kAssembling),
                      .unsaved_block_count = chain_.tracker.get_count(State::kSaving),
                      .is_pool_log_active = chain_.writer.is_pool_log_active(),
                      .damaged_block_count = chain_.index.get_damaged_blocks().size(),
                      .delayed_block_count = chain_.tracker.get_count(State::kDelayed),
                      .draft_count = transfer_.draft_table.get_draft_count(),
                      .draft_bytes = transfer_.draft_table.get_total_bytes(),
                      .warnings = list_warnings(now)};
  for (const auto& [block, record] : chain_.tracker.get_records()) {
    status.missing_block_count += !record.holders.empty();
  }
  if (const std::string error = chain_.describe_disk_failure(); !error.empty()) {
    status.not_ready_reason = "cannot save: " + error;
  } else if (const auto warning = find_stalled_worker()) {
    status.not_ready_reason = warning->message;
  } else if (const OperatorWarning* stall = peers_.chain_monitor.find_stall()) {
    status.not_ready_reason = stall->message;
  } else if (status.is_catching_up) {
    status.not_ready_reason = peers_.readiness.describe_state();
  } else if (status.peer_count == 0 && peers_.manager->has_known_peers()) {
    status.not_ready_reason = kNoPeersMessage;
  }
  return status;
}

void NodeEngine::check_invariants() const {
  chain_.index.check_invariants();
  chain_.tracker.check_invariants();
  peers_.holder_client.check_invariants();
}

}  // namespace blockrelay
