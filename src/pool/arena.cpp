#include "pool/arena.h"

namespace blockrelay {

PoolArena::PoolArena(std::size_t capacity_bytes)
    : buffer_(capacity_bytes),
      boundary_buffer_((capacity_bytes / (sizeof(Hash) + 1) + 1) * sizeof(std::uint32_t)),
      prefix_buffer_(2 * boundary_buffer_.size()),
      handle_buffer_(prefix_buffer_.size()),
      log_state_buffer_(prefix_buffer_.size()),
      boundaries_(boundary_buffer_.get_span<std::uint32_t>()),
      handles_(handle_buffer_.get_span<PoolHandle>()),
      log_states_(log_state_buffer_.get_span<std::uint64_t>()) {
  boundaries_[0] = static_cast<std::uint32_t>(capacity_bytes);
  is_live_.reserve(boundaries_.size());
}

std::uint32_t PoolArena::append_entry(const Hash& id, ByteSpan transaction, PoolHandle handle) {
  BLOCKRELAY_CHECK(get_entry_bytes(transaction) <= get_free_bytes());
  const std::uint32_t index = get_entry_count();
  boundaries_[index + 1] = boundaries_[index] - static_cast<std::uint32_t>(transaction.size());
  std::copy(transaction.begin(), transaction.end(), buffer_.data() + boundaries_[index + 1]);
  buffer_.get_span<Hash>()[index] = id;
  prefix_buffer_.get_span<std::uint64_t>()[index] = get_id_prefix(id);
  // Without handles, their pages never become resident.
  if (handle != 0) handles_[index] = handle;
  is_live_.push_back(true);
  live_bytes_ += get_entry_bytes(transaction);
  entry_count_.store(index + 1, std::memory_order_release);
  return index;
}

std::uint32_t PoolArena::find_oldest_live_entry() {
  BLOCKRELAY_CHECK(live_bytes_ > 0);
  while (!is_live_[oldest_index_]) ++oldest_index_;
  return oldest_index_;
}

void PoolArena::set_log_state(std::uint32_t index, std::uint64_t log_state) {
  if (log_state == 0 && !has_log_states_) return;
  has_log_states_.store(true, std::memory_order_relaxed);
  std::atomic_ref(log_states_[index]).store(log_state, std::memory_order_relaxed);
  if (logged_count_.load(std::memory_order_relaxed) == index && get_log_sequence(index) != 0)
    logged_count_.store(index + 1, std::memory_order_release);
}

std::uint32_t PoolArena::find_unlogged_entry() {
  std::uint32_t index = logged_count_.load(std::memory_order_relaxed);
  while (index < get_entry_count() && (!is_live_[index] || get_log_sequence(index) != 0)) ++index;
  logged_count_.store(index, std::memory_order_release);
  return index;
}

void PoolArena::clear_log_sequences() {
  for (std::uint64_t& log_state : log_states_.first(has_log_states_ ? get_entry_count() : 0))
    std::atomic_ref(log_state).store(log_state & kRestoredLogFlag, std::memory_order_relaxed);
  logged_count_ = 0;
}

std::size_t PoolArena::estimate_unlogged_bytes() const {
  const std::uint32_t begin = logged_count_.load(std::memory_order_acquire);
  const std::uint32_t end = get_entry_count();
  return begin == end ? 0
                      : boundaries_[begin] - boundaries_[end] + kLengthPrefixBytes * (end - begin);
}

PoolSegment PoolArena::get_segment() const {
  return {.owner = shared_from_this(),
          .ids = buffer_.get_span<Hash>().first(get_entry_count()),
          .boundaries = boundaries_.data(),
          .data = buffer_.data(),
          .id_prefixes = prefix_buffer_.get_span<std::uint64_t>().data(),
          .log_states = has_log_states_ ? log_states_.data() : nullptr};
}

}  // namespace blockrelay
