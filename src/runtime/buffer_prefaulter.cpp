#include "runtime/buffer_prefaulter.h"

#include <condition_variable>

#include "base/background_thread.h"
#include "base/best_effort.h"
#include "base/memory_reservation.h"
#include "block/list_segment.h"
#include "runtime/block_size_predictor.h"
#include "runtime/node_runtime.h"

namespace blockrelay {
namespace {

/// Polling keeps pool insertions free of notifications, and skips the sizes that a filling pool
/// has only briefly.
constexpr Duration kPrefaultPollInterval = 250ms;
/// A node still forwards a block after it holds it, and page faults would compete with that.
constexpr Duration kForwardingDuration = 3s;
/// A recycling period ends after each block, or else after this time.
constexpr Duration kMaxRecyclingPeriod = 3min;

class BufferPrefaulter {
 public:
  explicit BufferPrefaulter(NodeRuntime& node) : node_(node) {}

  void update_reservation() {
    const BlockEvent event = node_.get_event_notifier().get_last_event();
    const TimePoint now = std::chrono::steady_clock::now();
    if (event.height > 0 && std::exchange(last_block_id_, event.block_id) != event.block_id) {
      update_time_ = std::min(update_time_, now + kForwardingDuration);
      const std::optional<IndexedBlock> block = node_.get_store().find_block(event.block_id);
      if (block && block->signed_header) predictor_.add_block(block->signed_header->header);
    }
    if (event.height > 0 &&
        now >= std::min(update_time_, period_start_time_ + kMaxRecyclingPeriod)) {
      period_start_time_ = now;
      start_recycling_period();
    }
    if (update_time_ != kNoDeadline && now < update_time_) return;
    const bool follows_block = std::exchange(update_time_, kNoDeadline) != kNoDeadline;
    reserve_buffers(predictor_.predict_block_size(), follows_block);
  }

 private:
  /// Ignores small changes, so that the reservation of a constant size expires with its period.
  /// Each block renews a producer's, because no received block uses the list for its upload.
  void reserve_buffers(BlockSize size, bool follows_block) {
    const bool is_producer = node_.get_producer_key().has_value();
    const bool has_changed =
        size.list_bytes > list_bytes_ + list_bytes_ / 32 || size.list_bytes < list_bytes_ / 2;
    if (!has_changed && !(is_producer && follows_block && size.list_bytes > kMaxWholeListBytes))
      return;
    reserve_recycled_buffers(
        estimate_buffer_sizes(size, node_.get_pool().get_transaction_count(), is_producer));
    if (!has_changed) return;
    list_bytes_ = size.list_bytes;
    // The streams of a large block end before the next one needs their part of the heap.
    if (follows_block && size.list_bytes > kMaxWholeListBytes &&
        size.list_bytes <= predictor_.get_last_size().list_bytes)
      return retain_heap_memory(estimate_symbol_bytes(size));
    reserve_heap_memory(estimate_symbol_bytes(size));
  }

  NodeRuntime& node_;
  BlockSizePredictor predictor_{node_.get_pool()};
  BlockId last_block_id_{};
  TimePoint update_time_ = kNoDeadline;
  TimePoint period_start_time_ = std::chrono::steady_clock::now();
  /// The size of the last reservation.
  std::size_t list_bytes_ = 0;
};

}  // namespace

std::jthread start_buffer_prefaulter(NodeRuntime& node) {
  // Its constructor allocates, so a failure must reach the caller instead of leaving the thread.
  auto stop_condition = std::make_unique<std::condition_variable_any>();
  return std::jthread(
      [&node, stop_condition = std::move(stop_condition)](const std::stop_token& stop_token) {
        configure_background_thread("prefault");
        BufferPrefaulter prefaulter(node);
        std::mutex mutex;
        std::unique_lock lock(mutex);
        while (!stop_condition->wait_for(lock, stop_token, kPrefaultPollInterval,
                                         [&] { return stop_token.stop_requested(); })) {
          try {
            prefaulter.update_reservation();
          } catch (const std::exception& error) {
            try_allocating([&] {
              node.get_logger().write_log(LogSeverity::kWarning, "cannot reserve block buffers",
                                          {{"error", std::string(error.what())}});
            });
          }
        }
      });
}

}  // namespace blockrelay
