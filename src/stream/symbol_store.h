// The authenticated symbols that a node holds of one stream.
#pragma once

#include "base/check.h"
#include "base/clock.h"
#include "stream/batch.h"
#include "stream/batch_array.h"
#include "stream/status.h"

namespace blockrelay {

/// Memory grows only with validly signed descriptors.
class SymbolStore {
 public:
  explicit SymbolStore(const StreamGeometry& geometry) : geometry_(geometry) {}

  /// Returns nullptr if the batch's descriptor is unknown.
  Batch* find_batch(std::uint32_t batch_index) const {
    const std::unique_ptr<StoredBatch>& stored = batches_.get_value(batch_index);
    return stored ? stored->batch.get() : nullptr;
  }
  /// batch may replace one with an equal descriptor, if it has at least that one's symbols.
  void add_batch(std::uint32_t batch_index, std::shared_ptr<Batch> batch);

  /// Returns one bit for each held symbol of the batch.
  std::uint16_t get_held_mask(std::uint32_t batch_index) const {
    return held_masks_.get_value(batch_index);
  }
  bool has_symbol(SymbolAddress address) const {
    return get_held_mask(geometry_.get_batch_index(address)) >> address.get_batch_slot() & 1;
  }
  /// The symbol must be stored in its Batch.
  void mark_held(TimePoint now, SymbolAddress address);
  SharedBytes share_symbol(SymbolAddress address) const;
  TimePoint get_arrival_time(SymbolAddress address) const {
    BLOCKRELAY_DEBUG_CHECK(has_symbol(address));
    return batches_.get_value(geometry_.get_batch_index(address))
        ->arrival_times[address.get_batch_slot()];
  }

  StripeMask get_nonempty_stripes() const { return nonempty_stripes_; }
  const ObjectCounts& get_object_counts() const { return object_counts_; }
  std::uint32_t get_held_count(std::uint32_t substream) const { return held_counts_[substream]; }
  std::uint32_t get_stripe_held_count(std::uint32_t stripe) const {
    return held_counts_[stripe] + held_counts_[get_substream(StreamObject::kBody, stripe)];
  }
  /// Returns the position after the substream's last held symbol.
  std::uint32_t get_frontier(std::uint32_t substream) const { return frontiers_[substream]; }

 private:
  struct StoredBatch {
    std::shared_ptr<Batch> batch;
    std::array<TimePoint, kBatchSymbolCount> arrival_times;
  };

  StreamGeometry geometry_;
  // Separate arrays keep the masks, which the scheduler scans, contiguous.
  BatchArray<std::uint16_t> held_masks_;
  BatchArray<std::unique_ptr<StoredBatch>> batches_;
  StripeMask nonempty_stripes_ = 0;
  ObjectCounts object_counts_;
  std::array<std::uint32_t, kSubstreamCount> held_counts_{};
  std::array<std::uint32_t, kSubstreamCount> frontiers_{};
};

}  // namespace blockrelay
