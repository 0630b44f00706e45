#include "engine/assembly_manager.h"

#include <algorithm>

namespace blockrelay {
namespace {

constexpr Duration kSupplyPollInterval = 20ms;
constexpr Duration kStallTimeout = 10s;
/// Fetched data counts as flowing while its gaps are shorter than this.
constexpr Duration kMaxFetchGap = 1s;
/// Without a holder, a fetch can use only the chunks of peers that are fetching too. It starts
/// after a gap in the supply that is longer than a round trip.
constexpr Duration kCutThroughFetchDelay = 300ms;
/// Bounds the harm of a Propagation that never completes. Exceeds the time for a store-and-forward
/// protocol to send a nominal block to 12 peers at 50 Mbit/s.
constexpr Duration kMaxSupplyDuration = 90s;
/// A block this far below the newest missing one is matched only if is_pool_effective().
constexpr std::uint64_t kCatchUpDepth = 8;
/// Covers the full budgets of four producers.
constexpr std::size_t kMaxRelayedIdCount = 4 * ProducerBudget::kMaxBlockCount;

}  // namespace

void AssemblyManager::start_assembly(TimePoint now, const SignedHeader& header,
                                     BlockOrigin origin) {
  add_entry(now, header, origin, /*budget_origin=*/origin);
}

bool AssemblyManager::accepts_relayed_header(const SignedHeader& header) const {
  return get_budget(BlockOrigin::kPropagation).has_capacity(header.header) &&
         std::ranges::count(relayed_ids_, header.block_id) == 0;
}

void AssemblyManager::start_relayed_assembly(TimePoint now, const SignedHeader& header) {
  if (relayed_ids_.size() == kMaxRelayedIdCount) relayed_ids_.pop_front();
  relayed_ids_.push_back(header.block_id);
  add_entry(now, header, BlockOrigin::kSynchronisation,
            /*budget_origin=*/BlockOrigin::kPropagation);
}

void AssemblyManager::add_entry(TimePoint now, const SignedHeader& header, BlockOrigin origin,
                                BlockOrigin budget_origin) {
  const BlockId block_id = header.block_id;
  AssemblyContext context{
      &dependencies_.job_runner,
      [this, fields = header.header] { return dependencies_.host.get_known_transactions(fields); },
      [this, block_id](TimePoint update_time, const AssemblyUpdate& update) {
        handle_update(update_time, block_id, update);
      }};
  if (entries_.empty()) poll_time_ = now + kSupplyPollInterval;
  auto assembly = dependencies_.create_assembly(header, std::move(context));
  ProducerBudget& budget = budgets_[budget_origin == BlockOrigin::kSynchronisation];
  Entry& entry = entries_[block_id] = {std::move(assembly), origin, &budget, now, now};
  budget.add_block(header.header);
  dependencies_.fetcher.add_block(now, *entry.assembly);

  const MissingBlock* missing = dependencies_.missing_blocks.find_block(block_id);
  if (missing == nullptr) return;
  missing->holders.visit_indexes([&](std::size_t link_index) {
    add_holder(now, block_id, dependencies_.missing_blocks.get_holder_id(link_index));
  });
}

void AssemblyManager::add_holder(TimePoint now, const BlockId& block_id, LinkId link_id) {
  const auto entry = entries_.find(block_id);
  if (entry == entries_.end()) return;
  entry->second.progress_time = now;
  dependencies_.fetcher.add_holder(now, block_id, link_id);
  poll_time_ = now;
}

void AssemblyManager::submit_verified_block(TimePoint now, const BlockPtr& block) {
  if (entries_.contains(block->block_id)) finish_assembly(now, {.block = block});
}

void AssemblyManager::release_block(TimePoint now, BlockId block_id) {
  if (!entries_.contains(block_id)) return;
  dependencies_.propagation.release_block(now, block_id);
  erase_entry(now, block_id);
}

void AssemblyManager::handle_timeout(TimePoint now) {
  if (now < get_next_deadline()) return;
  poll_time_ = now + kSupplyPollInterval;
  const Duration elapsed = now - std::exchange(last_poll_time_, now);
  const bool is_data_flowing = now - last_fetch_time_ < kMaxFetchGap;
  std::vector<BlockId> stalled_blocks;
  for (auto& [block_id, entry] : entries_) {
    // A held block's requests may be queued behind those of other blocks, which is no stall.
    if (is_data_flowing && dependencies_.missing_blocks.find_block(block_id) != nullptr) {
      entry.progress_time = std::min(now, entry.progress_time + elapsed);
    }
    poll_entry(now, block_id, entry);
    if (now - entry.progress_time >= kStallTimeout) stalled_blocks.push_back(block_id);
  }
  for (const BlockId& block_id : stalled_blocks) {
    ++dependencies_.reporter.get_counters().released_block_count;
    release_block(now, block_id);
    dependencies_.host.handle_stalled_block(now, block_id);
  }
}

BlockAssembly* AssemblyManager::find_assembly(const BlockId& block_id) const {
  const auto entry = entries_.find(block_id);
  return entry == entries_.end() ? nullptr : entry->second.assembly.get();
}

void AssemblyManager::handle_update(TimePoint now, BlockId block_id, const AssemblyUpdate& update) {
  if (const BlockPtr block = update.block) {
    finish_assembly(now, update);
    dependencies_.propagation.handle_verified_block(now, block);
    return;
  }
  dependencies_.fetcher.handle_assembly_update(now, block_id, update);
  if (update.invalid_reason.empty()) {
    entries_.at(block_id).progress_time = now;
    dependencies_.propagation.handle_demand_change(now, block_id);
    return;
  }
  const SignedHeader header = entries_.at(block_id).assembly->get_header();
  release_block(now, block_id);
  dependencies_.host.handle_invalid_block(now, header);
}

void AssemblyManager::finish_assembly(TimePoint now, const AssemblyUpdate& update) {
  const BlockPtr block = update.block;
  Entry& entry = entries_.at(block->block_id);
  record_fetch_progress(block->block_id, entry);
  if (entry.origin == BlockOrigin::kSynchronisation) last_fetch_time_ = now;
  if (const std::uint64_t total_bytes = block->header.transaction_bytes) {
    is_pool_effective_ = 2 * entry.assembly->get_statistics().missing_bytes < total_bytes;
  }
  dependencies_.host.handle_verified_block(now, block,
                                           {.header = *block,
                                            .origin = entry.origin,
                                            .start_time = entry.start_time,
                                            .fetch_start_time = entry.fetch_start_time,
                                            .first_fetched_time = entry.first_fetched_time,
                                            .verified_time = now,
                                            .assembly = entry.assembly->get_statistics()});
  dependencies_.fetcher.handle_assembly_update(now, block->block_id, update);
  erase_entry(now, block->block_id);
}

void AssemblyManager::poll_entry(TimePoint now, const BlockId& block_id, Entry& entry) {
  record_fetch_progress(block_id, entry);
  if (now - entry.start_time < kMaxSupplyDuration &&
      dependencies_.propagation.is_supplying_block(now, block_id)) {
    entry.progress_time = now;
  } else if (entry.origin == BlockOrigin::kSynchronisation ||
             dependencies_.missing_blocks.find_block(block_id) != nullptr ||
             now - entry.progress_time >= kCutThroughFetchDelay) {
    start_fetch(now, entry);
  }
}

void AssemblyManager::record_fetch_progress(const BlockId& block_id, Entry& entry) {
  if (!entry.fetch_start_time) return;
  const TimePoint fetch_time = dependencies_.fetcher.get_last_progress_time(block_id);
  if (fetch_time == kDistantPast) return;
  entry.progress_time = std::max(entry.progress_time, fetch_time);
  if (!entry.first_fetched_time) entry.first_fetched_time = fetch_time;
  last_fetch_time_ = std::max(last_fetch_time_, fetch_time);
}

void AssemblyManager::start_fetch(TimePoint now, Entry& entry) {
  const auto& [header, block_id, signature] = entry.assembly->get_header();
  if (entry.fetch_start_time || header.transaction_count == 0) return;
  entry.fetch_start_time = now;
  ++dependencies_.reporter.get_counters().fetch_fallback_count;
  const std::uint64_t max_height =
      std::max(header.height, dependencies_.missing_blocks.get_max_height());
  const bool is_old = max_height - header.height >= kCatchUpDepth && !is_pool_effective_;
  dependencies_.fetcher.start_fetch(now, block_id,
                                    is_old ? FetchPriority::kCatchUp : FetchPriority::kNew);
}

void AssemblyManager::erase_entry(TimePoint now, const BlockId& block_id) {
  dependencies_.fetcher.remove_block(now, block_id);
  const Entry& entry = entries_.at(block_id);
  entry.budget->remove_block(entry.assembly->get_header().header);
  entries_.erase(block_id);
}

}  // namespace blockrelay
