// What the engine tells the ledger and the operator about its state.
#include <fmt/core.h>

#include <algorithm>

#include "engine/node_engine.h"

namespace blockrelay {
namespace {

/// Exceeds the interval of the retries, so the warning lasts while they fail.
constexpr Duration kAllocationWarningDuration = 60s;

constexpr std::string_view kNoPeersMessage =
    "no known peer is reachable; check the peers' addresses, their chain name and the UDP "
    "firewall, or add a peer";

WarningKind get_stall_warning_kind(ChainStall::Cause cause) {
  if (cause == ChainStall::Cause::kWrongCheckpoint) return WarningKind::kWrongCheckpoint;
  return cause == ChainStall::Cause::kGap ? WarningKind::kChainGap : WarningKind::kExcessivePrune;
}

}  // namespace

std::vector<OperatorWarning> NodeEngine::list_warnings(TimePoint now) const {
  std::vector<OperatorWarning> warnings;
  if (links_.get_active_links().none() && peer_manager_->has_known_peers() &&
      now - last_connected_time_ >= ReadinessTracker::kCatchUpTimeout) {
    warnings.push_back({WarningKind::kNoPeers, std::string(kNoPeersMessage)});
  }
  if (const ChainStall* stall = chain_monitor_.find_stall()) {
    warnings.push_back({get_stall_warning_kind(stall->cause), stall->message});
  }
  if (const std::string error = writer_.get_storage_error(); !error.empty()) {
    warnings.push_back({WarningKind::kStorageFailure,
                        fmt::format("cannot save: {}; if the disk is full, free space, or run "
                                    "`blockrelay prune` or `blockrelay reject`; saves then resume",
                                    error)});
  }
  if (tracker_.get_count(BlockTracker::State::kDelayed) > 0) {
    const auto delayed = std::ranges::find_if(tracker_.get_records(), [](const auto& entry) {
      return entry.second.state == BlockTracker::State::kDelayed;
    });
    warnings.push_back(
        {WarningKind::kStorageBudget,
         describe_refusal(delayed->second.summary.header, RefusalReason::kStorageBudget)});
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
    warnings.push_back({WarningKind::kRevokedProducer,
                        fmt::format("producer={} is configured but not in the ledger's set, so a "
                                    "data directory without the file producer-limits would trust "
                                    "it again; remove the option",
                                    to_hex(revoked->key))});
  }
  return warnings;
}

EngineStatus NodeEngine::get_status(TimePoint now) const {
  using State = BlockTracker::State;
  const IndexTotals& totals = index_.get_totals();
  EngineStatus status{.is_catching_up = readiness_.is_catching_up(),
                      .tip = index_.get_tip(),
                      .head = totals.head,
                      .finalized = totals.finalized,
                      .has_ledger_producers = has_ledger_producers_,
                      .prune_height = totals.prune_height,
                      .peer_count = links_.get_active_links().count(),
                      .held_block_count = totals.held_count,
                      .undelivered_block_count = index_.get_waiting_count(),
                      .assembling_block_count = tracker_.get_count(State::kAssembling),
                      .unsaved_block_count = tracker_.get_count(State::kSaving),
                      .damaged_block_count = index_.get_damaged_blocks().size(),
                      .delayed_block_count = tracker_.get_count(State::kDelayed),
                      .draft_count = draft_table_.get_draft_count(),
                      .draft_bytes = draft_table_.get_total_bytes(),
                      .warnings = list_warnings(now)};
  for (const auto& [block, record] : tracker_.get_records()) {
    status.missing_block_count += !record.holders.empty();
  }
  if (const std::string error = writer_.get_storage_error(); !error.empty()) {
    status.not_ready_reason = "cannot save: " + error;
  } else if (const ChainStall* stall = chain_monitor_.find_stall()) {
    status.not_ready_reason = stall->message;
  } else if (status.is_catching_up) {
    status.not_ready_reason = readiness_.describe_state();
  } else if (status.peer_count == 0 && peer_manager_->has_known_peers()) {
    status.not_ready_reason = kNoPeersMessage;
  }
  return status;
}

const std::vector<Producer>& NodeEngine::get_producers() const {
  return validator_.get_producers().get_producers();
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

BlockPtr NodeEngine::find_recent_block(const BlockId& block_id) const {
  return index_.is_held(block_id) ? cache_.find_block(block_id) : nullptr;
}

void NodeEngine::check_invariants() const {
  index_.check_invariants();
  tracker_.check_invariants();
  sync_client_.check_invariants();
  BLOCKRELAY_CHECK(assemblies_.size() == tracker_.get_count(BlockTracker::State::kAssembling));
}

}  // namespace blockrelay
