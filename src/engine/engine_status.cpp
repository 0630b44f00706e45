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

std::string NodeEngine::describe_disk_failure() const {
  const auto duration = job_runner_.find_stall_duration(/*uses_disk=*/true);
  if (!duration) return writer_.get_storage_error();
  return fmt::format(
      "a disk operation has not returned for {:.0f} s, so the file system is frozen or overloaded",
      to_seconds(*duration));
}

std::optional<OperatorWarning> NodeEngine::find_stalled_worker() const {
  const auto duration = job_runner_.find_stall_duration(/*uses_disk=*/false);
  if (!duration) return std::nullopt;
  return {{WarningKind::kStalledWorker,
           fmt::format("cannot process blocks: a worker's job has not finished for {:.0f} s; check "
                       "the host's CPU load and swapping",
                       to_seconds(*duration))}};
}

std::vector<OperatorWarning> NodeEngine::list_warnings(TimePoint now) const {
  std::vector<OperatorWarning> warnings;
  if (links_.get_active_links().none() && peer_manager_->has_known_peers() &&
      now - last_connected_time_ >= ReadinessTracker::kCatchUpTimeout) {
    warnings.push_back({WarningKind::kNoPeers, std::string(kNoPeersMessage)});
  }
  if (const std::string error = describe_disk_failure(); !error.empty()) {
    warnings.push_back({WarningKind::kStorageFailure,
                        fmt::format("cannot save: {}; if the disk is full, free space, or run "
                                    "`blockrelay prune` or `blockrelay reject`; saves then resume",
                                    error)});
  }
  if (const auto warning = find_stalled_worker()) warnings.push_back(*warning);
  if (tracker_.get_count(BlockTracker::State::kDelayed) > 0) {
    const auto delayed = std::ranges::find_if(tracker_.get_records(), [](const auto& entry) {
      return entry.second.state == BlockTracker::State::kDelayed;
    });
    warnings.push_back(
        {WarningKind::kStorageBudget,
         describe_refusal(delayed->second.summary.header, RefusalReason::kStorageBudget)});
  } else if (sync_client_.has_skipped_delayed_blocks()) {
    warnings.push_back({WarningKind::kStorageBudget,
                        describe_refusal(last_delayed_header_, RefusalReason::kStorageBudget)});
  }
  if (const OperatorWarning* stall = chain_monitor_.find_stall();
      stall != nullptr && std::ranges::count(warnings, stall->kind, &OperatorWarning::kind) == 0) {
    warnings.push_back(*stall);
  }
  if (const auto& blocks = index_.get_damaged_blocks();
      !blocks.empty() && now - last_repair_time_ >= ReadinessTracker::kCatchUpTimeout &&
      std::ranges::count(warnings, WarningKind::kChainGap, &OperatorWarning::kind) == 0) {
    warnings.push_back(
        {WarningKind::kChainGap,
         fmt::format(
             "no peer supplies the {} held blocks whose files are damaged or missing, from block "
             "{} on; run `blockrelay import` with them, add a peer that holds them, or prune them",
             blocks.size(), format_checkpoint(*blocks.begin()))});
  }
  if (const auto height_count = decisions_.find_retention_lag();
      height_count && !readiness_.is_catching_up()) {
    warnings.push_back(
        {WarningKind::kStalledRetention,
         fmt::format(kRetentionMessage, *height_count, index_.get_finalized_height())});
  }
  if (allocation_failure_ && now - allocation_failure_->second < kAllocationWarningDuration) {
    const SignedHeader& header = allocation_failure_->first;
    warnings.push_back({WarningKind::kOutOfMemory,
                        fmt::format("out of memory for block_id={} of {} bytes; raise the memory "
                                    "limit or lower max_pool_bytes; the block is retried",
                                    to_hex(header.block_id), header.header.get_list_bytes())});
  }
  const auto revoked = std::ranges::find_if(configured_producers_, [&](const Producer& producer) {
    return !validator_.get_producers().contains_producer(producer.key, index_.get_tip().height + 1);
  });
  if (has_ledger_producers_ && revoked != configured_producers_.end()) {
    warnings.push_back(
        {WarningKind::kRevokedProducer,
         fmt::format(
             "producer={} is configured but not in the ledger's set at the next height, so a "
             "data directory without the file producer-limits would trust "
             "it again; remove the option, unless the chain has its blocks "
             "above the checkpoint",
             to_hex(revoked->key))});
  }
  return warnings;
}

EngineStatus NodeEngine::get_status(TimePoint now) const {
  using State = BlockTracker::State;
  const IndexTotals& totals = index_.get_totals();
  EngineStatus status{.is_catching_up = readiness_.is_catching_up(),
                      .has_all_headers = readiness_.has_all_headers(),
                      .tip = index_.get_tip(),
                      .head = totals.head,
                      .finalized = totals.finalized,
                      .has_ledger_producers = has_ledger_producers_,
                      .prune_height = totals.prune_height,
                      .peer_count = links_.get_active_links().count(),
                      .reachability = peer_manager_->get_reachability(),
                      .held_block_count = totals.held_count,
                      .undelivered_block_count = index_.get_waiting_count(),
                      .assembling_block_count = tracker_.get_count(State::kAssembling),
                      .unsaved_block_count = tracker_.get_count(State::kSaving),
                      .is_pool_log_active = writer_.is_pool_log_active(),
                      .damaged_block_count = index_.get_damaged_blocks().size(),
                      .delayed_block_count = tracker_.get_count(State::kDelayed),
                      .draft_count = draft_table_.get_draft_count(),
                      .draft_bytes = draft_table_.get_total_bytes(),
                      .warnings = list_warnings(now)};
  for (const auto& [block, record] : tracker_.get_records()) {
    status.missing_block_count += !record.holders.empty();
  }
  if (const std::string error = describe_disk_failure(); !error.empty()) {
    status.not_ready_reason = "cannot save: " + error;
  } else if (const auto warning = find_stalled_worker()) {
    status.not_ready_reason = warning->message;
  } else if (const OperatorWarning* stall = chain_monitor_.find_stall()) {
    status.not_ready_reason = stall->message;
  } else if (status.is_catching_up) {
    status.not_ready_reason = readiness_.describe_state();
  } else if (status.peer_count == 0 && peer_manager_->has_known_peers()) {
    status.not_ready_reason = kNoPeersMessage;
  }
  return status;
}

EngineResources NodeEngine::count_resources() const {
  const std::size_t header_count = std::ranges::count_if(tree_.get_nodes(), [](const auto& entry) {
    return entry.second.connection != Connection::kRejected;
  });
  return {tracker_.get_records().size(),    cache_.get_block_count(),
          propagation_->get_stream_count(), writer_.get_early_write_count(),
          draft_table_.get_total_bytes(),   header_count};
}

std::vector<PeerAddress> NodeEngine::get_configured_peers() const {
  return peer_manager_->get_configured_peers();
}

std::vector<PeerStatus> NodeEngine::get_connected_peers() const {
  std::vector<PeerStatus> peers;
  for (const auto& [link_id, link] : links_.get_links()) {
    if (!links_.is_active(link_id)) continue;
    peers.push_back({link.peer, link_id, link.connect_time, transport_.get_link_statistics(link_id),
                     sync_client_.is_synchronised(link_id)});
  }
  return peers;
}

std::vector<BlockId> NodeEngine::list_pending_ids(const BlockSelector& selector) const {
  const auto is_selected = [&](const BlockId& block_id, std::uint64_t height) {
    return selector == BlockSelector(block_id) || selector == BlockSelector(height);
  };
  std::set<BlockId> block_ids;
  // A drafted block has no record until it is composed. Its draft's height stands in for its own
  // until the delta, which has the header, is complete.
  const auto is_selected_delta = [&](const DraftTransfer& transfer) {
    const std::uint64_t height = transfer.delta ? transfer.delta->descriptor.header.header.height
                                                : transfer.object.origin.height;
    return transfer.object.block_id && is_selected(*transfer.object.block_id, height);
  };
  for (const TransferPtr& transfer : draft_table_.find_transfers(is_selected_delta))
    block_ids.insert(*transfer->object.block_id);
  for (const auto& [block_id, node] : tree_.get_nodes()) {
    if (node.stage != HeaderTree::Node::Stage::kSaved && node.save_time != kNoDeadline &&
        is_selected(block_id, node.header.header.height) && tracker_.is_expected(node.header)) {
      block_ids.insert(block_id);
    }
  }
  for (const auto& [block, record] : tracker_.get_records()) {
    const bool is_excluded = record.state == BlockTracker::State::kSaving && !record.block;
    if (is_excluded || record.state == BlockTracker::State::kHeld ||
        !is_selected(block.block_id, block.height)) {
      block_ids.erase(block.block_id);
    } else {
      block_ids.insert(block.block_id);
    }
  }
  return {block_ids.begin(), block_ids.end()};
}

BlockPtr NodeEngine::find_recent_block(const BlockId& block_id) const {
  return index_.is_held(block_id) ? cache_.find_block(block_id) : nullptr;
}

void NodeEngine::check_invariants() const {
  index_.check_invariants();
  tracker_.check_invariants();
  sync_client_.check_invariants();
}

}  // namespace blockrelay
