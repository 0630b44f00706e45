#include "fec/codec.h"

#include <algorithm>

#include "base/input_error.h"
#include "base/parallel.h"
#include "fec/reed_solomon.h"
#include "fec/scratch.h"
#include "fec/segment_decoder.h"

namespace blockrelay {
namespace {

fec::SegmentLayout get_layout(std::size_t object_bytes) {
  return {object_bytes, fec::kRepairOffset};
}

class SegmentedDecoder final : public Decoder {
 public:
  SegmentedDecoder(MutableByteSpan object, std::span<const ByteRange> erased_ranges)
      : object_(object),
        layout_(get_layout(object.size())),
        max_symbol_count_(get_max_symbol_count(object.size())),
        segments_(layout_.get_segment_count()),
        is_index_added_(max_symbol_count_) {
    auto patterns = layout_.split_erasures(erased_ranges);
    for (std::size_t index = 0; index < segments_.size(); ++index) {
      if (patterns[index].max_erasure_count == 0) continue;
      missing_count_ += patterns[index].max_erasure_count;
      segments_[index] = std::make_unique<fec::SegmentDecoder>(
          layout_.get_segment_rows(object, index), std::move(patterns[index]));
    }
    required_count_ = estimate_remaining_count();
  }

  std::size_t get_required_count() const override { return required_count_; }
  bool can_recover() const override { return missing_count_ == 0; }

  void prepare_symbols(std::size_t index_limit) override {
    const std::size_t local_limit = layout_.get_local_end(std::min(index_limit, max_symbol_count_));
    run_in_parallel(segments_.size(), object_.size(), [&](std::size_t index) {
      if (get_missing_count(index) > 0) segments_[index]->prepare_symbols(local_limit);
    });
  }

  void add_symbol(std::size_t symbol_index, ByteSpan symbol) override {
    if (can_recover() || symbol_index >= max_symbol_count_ || symbol.size() != kSymbolBytes) return;
    if (is_index_added_[symbol_index]) return;
    is_index_added_[symbol_index] = true;
    ++added_count_;
    const auto [segment_index, local_index] = layout_.get_symbol_address(symbol_index);
    if (const std::size_t previous_count = get_missing_count(segment_index); previous_count > 0) {
      segments_[segment_index]->add_symbol(local_index, symbol);
      missing_count_ -= previous_count - get_missing_count(segment_index);
    }
    if (added_count_ + missing_count_ > required_count_) {
      required_count_ = added_count_ + estimate_remaining_count();
    }
  }

  void recover_object() override {
    if (!can_recover()) throw std::logic_error("recover_object requires can_recover()");
    run_in_parallel(segments_.size(), object_.size(), [&](std::size_t index) {
      if (const auto segment = std::move(segments_[index])) {
        segment->recover_segment(&object_[index * kSymbolBytes]);
      }
    });
  }

 private:
  std::size_t get_missing_count(std::size_t segment_index) const {
    return segments_[segment_index] ? segments_[segment_index]->get_missing_count() : 0;
  }

  /// Symbols arrive evenly over the segments, so the segment that lacks most sets the count.
  std::size_t estimate_remaining_count() const {
    std::size_t max_count = 0;
    for (std::size_t index = 0; index < segments_.size(); ++index) {
      max_count = std::max(max_count, get_missing_count(index));
    }
    return max_count * segments_.size();
  }

  const MutableByteSpan object_;
  const fec::SegmentLayout layout_;
  const std::size_t max_symbol_count_;
  /// Null for a segment that has no erasure or has been recovered.
  std::vector<std::unique_ptr<fec::SegmentDecoder>> segments_;
  std::vector<bool> is_index_added_;
  std::size_t added_count_ = 0;
  std::size_t missing_count_ = 0;  ///< The sum over the segments.
  std::size_t required_count_ = 0;
};

}  // namespace

std::size_t get_segment_count(std::size_t object_bytes) {
  return get_layout(object_bytes).get_segment_count();
}

std::size_t get_max_symbol_count(std::size_t object_bytes) {
  const std::size_t segment_count = get_layout(object_bytes).get_segment_count();
  return std::min<std::size_t>(segment_count * (fec::kFieldSize - fec::kRepairOffset), INT32_MAX);
}

std::size_t count_required_symbols(std::size_t object_bytes,
                                   std::span<const ByteRange> erased_ranges) {
  const fec::SegmentLayout layout = get_layout(object_bytes);
  return layout.get_segment_count() *
         std::ranges::max(layout.count_erasures(erased_ranges), {}, &fec::LaneErasures::row_count)
             .row_count;
}

void encode_symbols(ByteSpan object, std::size_t first_index, MutableByteSpan symbols) {
  const std::size_t max_count = get_max_symbol_count(object.size());
  const std::size_t symbol_count = symbols.size() / kSymbolBytes;
  check_range("object_bytes", object.size(), 1, SIZE_MAX);
  check_range("first_index", first_index, 0, max_count);
  check_range("symbol_count", symbol_count, 0, max_count - first_index);
  check_range("partial_symbol_bytes", symbols.size() % kSymbolBytes, 0, 0);
  if (symbols.empty()) return;

  const fec::SegmentLayout layout = get_layout(object.size());
  if (layout.get_segment_count() == 1) {
    return fec::encode_segment(layout.get_segment_rows(object, 0), first_index, symbols);
  }
  const std::size_t local_begin = layout.get_local_begin(first_index);
  const std::size_t local_count = layout.get_local_end(first_index + symbol_count) - local_begin;
  const auto encode_and_scatter = [&](std::size_t segment_index, MutableByteSpan local_symbols) {
    fec::encode_segment(layout.get_segment_rows(object, segment_index), local_begin, local_symbols);
    for (std::size_t row = 0; row < local_count; ++row) {
      const std::size_t index = layout.get_symbol_index({segment_index, local_begin + row});
      if (index < first_index || index >= first_index + symbol_count) continue;
      std::copy_n(&local_symbols[row * kSymbolBytes], kSymbolBytes,
                  &symbols[(index - first_index) * kSymbolBytes]);
    }
  };
  fec::run_with_scratch(layout.get_segment_count(), object.size(), local_count * kSymbolBytes,
                        encode_and_scatter);
}

std::unique_ptr<Decoder> create_decoder(MutableByteSpan object,
                                        std::span<const ByteRange> erased_ranges) {
  return std::make_unique<SegmentedDecoder>(object, erased_ranges);
}

}  // namespace blockrelay
