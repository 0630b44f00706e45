// The authenticated symbols that a node holds of one stream.
#pragma once

#include "base/clock.h"
#include "stream/batch.h"
#include "stream/status.h"

namespace blockrelay {

/// Memory grows only with validly signed descriptors.
class SymbolStore {
 public:
  explicit SymbolStore(const StreamGeometry& geometry) : geometry_(geometry) {}

  /// Returns nullptr if the batch's descriptor is unknown.
  Batch* find_batch(std::uint32_t batch_index) const {
    return batch_index < batches_.size() ? batches_[batch_index].get() : nullptr;
  }
  void add_batch(std::uint32_t batch_index, std::shared_ptr<Batch> batch);

  /// Returns one bit for each held symbol of the batch.
  std::uint16_t get_held_mask(std::uint32_t batch_index) const {
    return batch_index < held_masks_.size() ? held_masks_[batch_index] : 0;
  }
  bool has_symbol(SymbolAddress address) const {
    return get_held_mask(geometry_.get_batch_index(address)) >>
               (address.position % kBatchSymbolCount) &
           1;
  }
  /// Precondition: the symbol is stored in its Batch and is not held yet.
  void mark_held(TimePoint now, SymbolAddress address);
  /// Precondition of both: has_symbol(address).
  SharedBytes share_symbol(SymbolAddress address) const;
  TimePoint get_arrival_time(SymbolAddress address) const {
    return arrival_times_[geometry_.get_batch_index(address)][address.position % kBatchSymbolCount];
  }

  StripeMask get_nonempty_stripes() const { return nonempty_stripes_; }
  std::uint32_t get_total_count() const { return total_count_; }
  std::uint32_t get_body_count() const { return body_count_; }
  std::uint32_t get_held_count(std::uint32_t stripe) const { return held_counts_[stripe]; }
  /// Returns the position after the stripe's last held symbol.
  std::uint32_t get_frontier(std::uint32_t stripe) const { return frontiers_[stripe]; }

 private:
  StreamGeometry geometry_;
  // Indexed by batch. Separate vectors keep the masks, which the scheduler scans, contiguous.
  std::vector<std::uint16_t> held_masks_;
  std::vector<std::shared_ptr<Batch>> batches_;
  std::vector<std::array<TimePoint, kBatchSymbolCount>> arrival_times_;
  StripeMask nonempty_stripes_ = 0;
  std::uint32_t total_count_ = 0;
  std::uint32_t body_count_ = 0;
  std::array<std::uint32_t, kMaxStripeCount> held_counts_{};
  std::array<std::uint32_t, kMaxStripeCount> frontiers_{};
};

}  // namespace blockrelay
