// The pool's unit of allocation.
#pragma once

#include <atomic>

#include "pool/pool_handle.h"
#include "pool/pool_snapshot.h"

namespace blockrelay {

/// Append-only storage of fixed capacity. IDs grow upward from the start of one buffer and
/// transactions downward from its end, so that any mix of sizes fills it.
/// Thread safety: get_segment, get_id and get_transaction may run concurrently with one thread that
/// calls anything.
class PoolArena : public std::enable_shared_from_this<PoolArena> {
 public:
  static constexpr unsigned kBoundaryField = 1, kHandleField = 2, kLogField = 4, kIdField = 8;

  static std::size_t get_entry_bytes(ByteSpan transaction) {
    return sizeof(Hash) + transaction.size();
  }

  explicit PoolArena(std::size_t capacity_bytes);

  /// Returns the entry's index.
  std::uint32_t append_entry(const Hash& id, ByteSpan transaction, PoolHandle handle);
  /// Marks a live entry as removed, and returns its size. Its bytes remain readable.
  std::size_t remove_entry(std::uint32_t index) {
    const std::size_t entry_bytes = get_entry_bytes(get_transaction(index));
    is_live_[index] = false;
    live_bytes_ -= entry_bytes;
    return entry_bytes;
  }
  void set_handle(std::uint32_t index, PoolHandle handle) { handles_[index] = handle; }
  std::uint32_t find_oldest_live_entry();

  std::uint64_t get_log_state(std::uint32_t index) const {
    return has_log_states_ ? log_states_[index] : 0;
  }
  std::uint64_t get_log_sequence(std::uint32_t index) const {
    return get_log_state(index) & ~kRestoredLogFlag;
  }
  void set_log_state(std::uint32_t index, std::uint64_t log_state);
  /// Returns the first live entry without a sequence number, or get_entry_count().
  std::uint32_t find_unlogged_entry();
  void clear_log_sequences();
  /// Returns an upper bound on the size of those entries as a transaction list. Like get_segment,
  /// it may run concurrently.
  std::size_t estimate_unlogged_bytes() const;

  PoolSegment get_segment() const;
  const Hash& get_id(std::uint32_t index) const { return buffer_.get_span<Hash>()[index]; }
  ByteSpan get_transaction(std::uint32_t index) const {
    return {buffer_.data() + boundaries_[index + 1], buffer_.data() + boundaries_[index]};
  }
  PoolHandle get_handle(std::uint32_t index) const { return handles_[index]; }
  /// Loads the selected fields. Each but the ID costs a TLB miss.
  template <unsigned kFields>
  [[gnu::always_inline]] void prefetch_entry(std::uint32_t index) const {
    if constexpr ((kFields & kIdField) != 0) prefetch_line(&get_id(index));
    if constexpr ((kFields & kBoundaryField) != 0) prefetch_line(&boundaries_[index]);
    if constexpr ((kFields & kHandleField) != 0) prefetch_line(&handles_[index]);
    if constexpr ((kFields & kLogField) != 0) prefetch_line(&log_states_[index]);
  }
  /// For a pass over the entries in their order.
  [[gnu::always_inline]] void prefetch_successor(std::uint32_t index) const {
    constexpr std::uint32_t kDistance = 16;
    prefetch_line(get_transaction(std::min(index + kDistance, get_entry_count() - 1)).data());
  }
  bool is_live(std::uint32_t index) const { return is_live_[index]; }
  std::uint32_t get_entry_count() const { return entry_count_.load(std::memory_order_acquire); }
  std::size_t get_capacity_bytes() const { return buffer_.size(); }
  std::size_t get_live_bytes() const { return live_bytes_; }
  std::size_t get_free_bytes() const {
    return boundaries_[get_entry_count()] - get_entry_count() * sizeof(Hash);
  }

 private:
  PageBuffer buffer_;
  /// Sized for one-byte transactions; only the used part becomes resident.
  PageBuffer boundary_buffer_, prefix_buffer_, handle_buffer_, log_state_buffer_;
  std::span<std::uint32_t> boundaries_;
  std::span<PoolHandle> handles_;
  std::span<std::uint64_t> log_states_;
  /// Without a pool log, the pages of log_states_ are never accessed.
  std::atomic<bool> has_log_states_ = false;
  /// The live entries below this index have a sequence number.
  std::atomic<std::uint32_t> logged_count_ = 0;
  std::atomic<std::uint32_t> entry_count_ = 0;
  std::vector<bool> is_live_;
  std::uint32_t oldest_index_ = 0;
  std::size_t live_bytes_ = 0;
};

}  // namespace blockrelay
