#include "index/refusal_writer.h"

namespace blockrelay {
namespace {

/// Bounds the memory to 2 MB.
constexpr std::size_t kMaxQueuedRefusalCount = 16'384;

}  // namespace

void RefusalWriter::add_refused_block(TimePoint now, const PublicKey& producer_key,
                                      const RefusedBlock& refused) {
  if (queue_.size() + batch_.size() == kMaxQueuedRefusalCount) {
    has_overflowed_ = true;
    return;
  }
  queue_.push_back({producer_key, refused});
  if (batch_.empty()) start_update(now);
}

void RefusalWriter::add_refused_gap(TimePoint now, const RefusedBlock& refused) {
  gaps_.push_back(refused);
  start_update(now);
}

void RefusalWriter::start_update(TimePoint now) {
  if (is_update_running_) return;
  while (!queue_.empty() && growth_limiter_.charge_index_entry(now, queue_.front().first)) {
    batch_.push_back(queue_.front().second);
    queue_.pop_front();
  }
  std::vector<RefusedBlock> blocks = batch_;
  blocks.insert(blocks.end(), gaps_.begin(), gaps_.end());
  if (blocks.empty()) return;
  is_update_running_ = true;
  // A failed write may have taken effect.
  const auto has_rejected_blocks = std::make_shared<bool>(true);
  const auto run = [has_rejected_blocks, blocks = std::move(blocks)](BlockStore& store) {
    *has_rejected_blocks = store.add_refused_blocks(blocks);
  };
  const auto complete = [this, has_rejected_blocks, gap_count = std::ssize(gaps_)](
                            TimePoint time, const StoreResult& result) {
    is_update_running_ = false;
    index_.apply_decision(store_.get_totals());
    if (*has_rejected_blocks) {
      index_.clear_working_set();
      push_action(RejectedOrphans());
    }
    if (!result.is_success()) return;
    batch_ = std::vector<RefusedBlock>();
    gaps_.erase(gaps_.begin(), gaps_.begin() + gap_count);
    start_update(time);
  };
  store_.enqueue_update([=] { return StoreOperation{run, complete}; });
}

}  // namespace blockrelay
