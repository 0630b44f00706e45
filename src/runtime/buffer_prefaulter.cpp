#include "runtime/buffer_prefaulter.h"

#include <condition_variable>

#include "base/background_thread.h"
#include "base/best_effort.h"
#include "base/memory_reservation.h"
#include "compact/buffer_sizes.h"
#include "runtime/node_runtime.h"

namespace blockrelay {
namespace {

/// Polling keeps pool insertions free of notifications, and skips the sizes that a filling pool
/// has only briefly.
constexpr Duration kPrefaultPollInterval = 250ms;
/// A large pool does not imply large blocks.
constexpr std::size_t kMaxEstimatedListBytes = 32 << 20;
/// A node still forwards a block after it holds it, and page faults would compete with that.
constexpr Duration kForwardingDuration = 3s;
/// A recycling period ends after each block, or else after this time.
constexpr Duration kMaxRecyclingPeriod = 3min;

BlockSize estimate_block_size(const TransactionPool& pool) {
  const std::size_t count = pool.get_transaction_count(), used_bytes = pool.get_used_bytes();
  const std::size_t overhead_bytes = count * (kPoolEntryOverheadBytes - kLengthPrefixBytes);
  if (used_bytes <= overhead_bytes) return {};
  const std::size_t pool_list_bytes = used_bytes - overhead_bytes;
  const std::size_t list_bytes = std::min(pool_list_bytes / 2, kMaxEstimatedListBytes);
  return {list_bytes, count * list_bytes / pool_list_bytes};
}

class BufferPrefaulter {
 public:
  explicit BufferPrefaulter(NodeRuntime& node) : node_(node) {}

  void update_reservation() {
    const BlockEvent event = node_.get_event_notifier().get_last_event();
    if (event.height == 0) {
      return grow_reservation(estimate_block_size(node_.get_pool()));
    }
    const TimePoint now = std::chrono::steady_clock::now();
    if (std::exchange(last_block_id_, event.block_id) != event.block_id) {
      update_time_ = std::min(update_time_, now + kForwardingDuration);
    }
    if (now >= std::min(update_time_, period_start_time_ + kMaxRecyclingPeriod)) {
      period_start_time_ = now;
      start_recycling_period();
    }
    if (now < update_time_) return;
    update_time_ = kNoDeadline;
    const std::optional<IndexedBlock> block = node_.get_store().find_block(event.block_id);
    if (!block || !block->signed_header) return;
    const Header& header = block->signed_header->header;
    // The first block replaces the pool's estimate, even if it is smaller.
    if (!std::exchange(has_block_size_, true)) list_bytes_.reset();
    grow_reservation({header.get_list_bytes(), header.transaction_count});
  }

 private:
  /// Ignores growth by less than an eighth, so the total work is bounded.
  void grow_reservation(BlockSize size) {
    if (list_bytes_ && size.list_bytes <= *list_bytes_ + *list_bytes_ / 8) return;
    list_bytes_ = size.list_bytes;
    reserve_recycled_buffers(estimate_buffer_sizes(size));
    // The stream's symbols, with their batches.
    reserve_heap_memory(std::min(size.list_bytes, kExpectedSymbolCount * kSymbolBytes) * 4 / 3);
  }

  NodeRuntime& node_;
  BlockId last_block_id_{};
  TimePoint update_time_ = kNoDeadline;
  TimePoint period_start_time_ = std::chrono::steady_clock::now();
  /// The size of the last reservation, and whether it was that of a block.
  std::optional<std::size_t> list_bytes_ = 0;
  bool has_block_size_ = false;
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
