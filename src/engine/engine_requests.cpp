// The requests of the ledger and of the operator.
#include <fmt/core.h>

#include "engine/node_engine.h"
#include "engine/records.h"

namespace blockrelay {

SignedHeader NodeEngine::complete_header(Header header, const IndexLookups& lookups) const {
  return publisher_.complete_header(std::move(header), lookups);
}

void NodeEngine::publish_block(TimePoint now, BlockPtr block, const IndexLookups& lookups,
                               PublishCallback callback) {
  publisher_.check_header(*block, lookups);
  const bool is_held = publisher_.is_block_held(*block, lookups);
  const BlockId& block_id = block->block_id;
  if (is_held && !index_.is_damaged(block_id)) return callback(now, {});
  const bool is_being_saved = saves_.find_unsaved_block(block_id) != nullptr;
  // A waiting caller bounds the memory of a slow disk, but not that of a failing one.
  if (!is_being_saved && !saves_.has_capacity(block->header)) {
    const std::string error = saves_.get_storage_error();
    if (!error.empty()) return callback(now, {error});
  }

  const bool is_new = !is_being_saved && !is_held;
  assemblies_.release_block(now, block_id);
  if (is_new) {
    ++reporter_.get_counters().published_block_count;
    publisher_.stream_block(now, block);
  }
  saves_.save_block(
      block, {.header = *block, .start_time = now, .verified_time = now},
      [is_new, callback = std::move(callback)](TimePoint save_time, const std::string& error) {
        callback(save_time, {error, is_new});
      });
  cache_.add_block(block);
  cached_deadline_.reset();
}

void NodeEngine::prune_blocks(TimePoint, std::uint64_t below_height, WriteCallback callback) {
  const std::uint64_t tip_height = index_.get_tip().height;
  if (below_height > tip_height + 1) {
    throw ConflictError(fmt::format("below_height={} exceeds tip_height={} by more than 1",
                                    below_height, tip_height));
  }
  const auto totals = std::make_shared<IndexTotals>();
  const StoreOperation update{[below_height, totals](BlockStore& store) {
                                store.prune_blocks(below_height);
                                *totals = store.get_totals();
                              },
                              [this, below_height, totals, callback = std::move(callback)](
                                  TimePoint now, const StoreResult& result) {
                                if (result.is_success()) {
                                  index_.prune_blocks(below_height, *totals);
                                  sync_client_.resolve_pruned_blocks();
                                  release_unneeded_assemblies(now);
                                } else {
                                  reporter_.report_save_failure(now, result.error);
                                }
                                callback(now, result.error);
                              }};
  store_.enqueue_update([update] { return update; });
}

void NodeEngine::set_producers(TimePoint, std::vector<Producer> producers, WriteCallback callback) {
  const ProducerSet producer_set(std::move(producers));
  auto apply_producers = [this, producer_set, callback = std::move(callback)](
                             TimePoint now, const std::string& error) {
    const Hash previous_digest = compute_policy_digest();
    if (error.empty()) validator_.set_producers(producer_set);
    if (const Hash digest = compute_policy_digest(); digest != previous_digest) {
      sync_client_.replace_cursors(CursorTable(digest, {}));
      release_unneeded_assemblies(now);
    }
    callback(now, error);
  };
  save_record(kProducersRecord, producer_set.serialize_record(), std::move(apply_producers));
}

void NodeEngine::release_unneeded_assemblies(TimePoint now) {
  const auto& entries = assemblies_.get_entries();
  for (auto entry = entries.begin(); entry != entries.end();) {
    const SignedHeader& header = (entry++)->second.assembly->get_header();
    if (!index_.needs_block(get_block_reference(header)) || validator_.check_fields(header)) {
      assemblies_.release_block(now, header.block_id);
    }
  }
  request_sync_update(now);
}

const std::vector<Producer>& NodeEngine::get_producers() const {
  return validator_.get_producers().get_producers();
}

void NodeEngine::report_damaged_block(TimePoint now, const BlockReference& block) {
  reader_.report_damaged_block(now, block);
}

void NodeEngine::add_peer(TimePoint now, const PeerAddress& address) {
  peer_manager_->add_peer(now, address);
  links_.close_requested_links(now);
  request_sync_update(now);
}

bool NodeEngine::remove_peer(TimePoint now, const NodeId& node_id) {
  const bool was_known = peer_manager_->remove_peer(now, node_id);
  links_.close_requested_links(now);
  request_sync_update(now);
  return was_known;
}

std::vector<PeerAddress> NodeEngine::get_configured_peers() const {
  return peer_manager_->get_configured_peers();
}

std::vector<PeerStatus> NodeEngine::get_connected_peers() const {
  std::vector<PeerStatus> peers;
  for (const auto& [link_id, link] : links_.get_links()) {
    if (!links_.get_active_links()[link_id]) continue;
    peers.push_back({link.peer, link_id, link.connect_time, transport_.get_link_statistics(link_id),
                     sync_client_.is_synchronised(link_id)});
  }
  return peers;
}

BlockPtr NodeEngine::find_recent_block(const BlockId& block_id) const {
  return index_.is_held(block_id) ? cache_.find_block(block_id) : nullptr;
}

EngineStatus NodeEngine::get_status(TimePoint) const {
  EngineStatus status{.is_catching_up = readiness_.is_catching_up(),
                      .tip = index_.get_tip(),
                      .prune_height = index_.get_prune_height(),
                      .peer_count = links_.get_active_links().count(),
                      .held_block_count = index_.get_held_count(),
                      .undelivered_block_count = index_.get_waiting_count(),
                      .assembling_block_count = assemblies_.get_entries().size(),
                      .missing_block_count = missing_blocks_.get_blocks().size(),
                      .unsaved_block_count = saves_.get_unsaved_count(),
                      .damaged_block_count = index_.get_damaged_blocks().size()};
  if (const std::string error = saves_.get_storage_error(); !error.empty()) {
    status.not_ready_reason = "cannot save: " + error;
  } else if (status.is_catching_up) {
    status.not_ready_reason = readiness_.describe_state();
  }
  return status;
}

const PropagationCounters& NodeEngine::get_propagation_counters() const {
  return propagation_->get_counters();
}

void NodeEngine::check_invariants() const {
  index_.check_invariants();
  sync_client_.check_invariants();
  const auto expect_needed = [&](const SignedHeader& header) {
    if (index_.needs_block(get_block_reference(header))) return;
    throw std::logic_error("block_id=" + to_hex(header.block_id) + " is pending but not needed");
  };
  for (const auto& [reference, block] : missing_blocks_.get_blocks()) expect_needed(block.header);
  for (const auto& [block_id, entry] : assemblies_.get_entries()) {
    expect_needed(entry.assembly->get_header());
  }
}

}  // namespace blockrelay
