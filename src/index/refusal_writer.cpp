#include "index/refusal_writer.h"

namespace blockrelay {
namespace {

/// Bounds the memory to 2 MB.
constexpr std::size_t kMaxQueuedRefusalCount = 16'384;

}  // namespace

void RefusalWriter::add_refused_block(TimePoint now, const SignedHeader& header) {
  if (queue_.size() + batch_.size() == kMaxQueuedRefusalCount) {
    has_overflowed_ = true;
    return;
  }
  queue_.push_back(
      {header.header.producer_key, {get_block_reference(header), header.header.parent_id}});
  if (batch_.empty()) start_update(now);
}

void RefusalWriter::start_update(TimePoint now) {
  if (is_update_running_) return;
  while (!queue_.empty() && growth_limiter_.charge_index_entry(now, queue_.front().first)) {
    batch_.push_back(queue_.front().second);
    queue_.pop_front();
  }
  if (batch_.empty()) return;
  is_update_running_ = true;
  // A failed write may have taken effect.
  const auto has_rejected_blocks = std::make_shared<bool>(true);
  const auto run = [has_rejected_blocks, batch = batch_](BlockStore& store) {
    *has_rejected_blocks = store.add_refused_blocks(batch);
  };
  const auto complete = [this, has_rejected_blocks](TimePoint time, const StoreResult& result) {
    is_update_running_ = false;
    index_.apply_decision(store_.get_totals());
    if (*has_rejected_blocks) {
      index_.clear_working_set();
      push_action(RejectedOrphans());
    }
    if (!result.is_success()) return;
    batch_ = std::vector<RefusedBlock>();
    start_update(time);
  };
  store_.enqueue_update([=] { return StoreOperation{run, complete}; });
}

}  // namespace blockrelay
