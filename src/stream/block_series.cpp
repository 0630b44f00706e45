#include "stream/block_series.h"

#include "stream/segment_parameters.h"

namespace blockrelay {
namespace {

/// The share of a typical uplink at which the bucket drains. Below it, single streams keep up. A
/// relay's is lower, so that jitter rarely makes it disagree with the producer.
constexpr double kProducerDrainShare = 0.65, kRelayDrainShare = 0.5;
/// The blocks in the producer's bucket at which a series starts, and the most in any bucket.
constexpr double kStartBlockCount = 1.2, kMaxBlockCount = 6;
/// The single streams that precede a series. Their surplus has then cost as much time as the series
/// adds to each block, so a short burst never pays for both.
constexpr std::size_t kMinLeadingBlockCount = 5;
/// More blocks than a node retains would be in transit while the offers of shorter ones spread.
constexpr Duration kMinMemberDuration = 60ms;
/// A segment's constants have been measured only for stripes of at least a batch.
constexpr double kMinMemberPositionCount = kBatchSymbolCount;

bool is_whole_block(const Announcement& announcement) {
  const Header& header = announcement.signed_header.header;
  return !is_segment(header) && !is_background_stream(header) &&
         header.chain_id != kDraftDeltaChainId &&
         compute_geometry(announcement).stripe_count == kMaxStripeCount;
}

}  // namespace

bool BlockSeries::is_member(TimePoint now, const Announcement& announcement,
                            bool is_producer) const {
  const Header& header = announcement.signed_header.header;
  const StreamEntry* entry = streams_.find_entry(header.parent_id);
  if (header.parent_id != last_block_id_ || entry == nullptr ||
      announcement.uses_precomputed_trees || !is_whole_block(announcement) ||
      !is_last_block_large_) {
    return false;
  }
  const StreamState& parent = entry->stream->get_state();
  const auto is_competitor = [&](const StreamEntry& other) {
    const StreamState& state = other.stream->get_state();
    return !state.is_background && state.announcement.signed_header.header.height >= header.height;
  };
  const bool is_start = is_producer && !parent.segment;
  if (is_start && busy_block_count_ < kMinLeadingBlockCount) return false;
  const double min_block_count = is_start ? kStartBlockCount : 0;
  return parent.announcement.signed_header.header.producer_key == header.producer_key &&
         parent.is_producer == is_producer &&
         drain_time_ > now + from_seconds(min_block_count * to_seconds(last_duration_)) &&
         std::ranges::none_of(streams_.get_entries(), is_competitor);
}

void BlockSeries::add_stream(StreamState& state, double need_fraction, bool is_member) {
  if (!is_whole_block(state.announcement)) return;
  const SignedHeader& header = state.announcement.signed_header;
  const TimePoint now = state.start_time;
  const ObjectCounts& rows = state.geometry.row_counts;
  const double position_count = (rows.manifest + need_fraction * rows.body) / kMaxStripeCount;
  const double duration_s = position_count * to_seconds(state.position_interval);
  const double drain_s = duration_s / (state.is_producer ? kProducerDrainShare : kRelayDrainShare);
  if (header.header.parent_id != last_block_id_ || drain_time_ < now) {
    drain_time_ = now;
    busy_block_count_ = 0;
  }
  ++busy_block_count_;
  drain_time_ = std::min(drain_time_ + from_seconds(drain_s),
                         now + from_seconds(kMaxBlockCount * duration_s));
  last_block_id_ = header.block_id;
  last_duration_ = from_seconds(duration_s);
  is_last_block_large_ =
      last_duration_ >= kMinMemberDuration && position_count >= kMinMemberPositionCount;
  if (!is_member) return;

  std::uint64_t first_height = header.header.height;
  if (auto& parent = streams_.find_entry(header.header.parent_id)->stream->get_state().segment) {
    first_height = *parent->series_height;
    parent->is_last = false;
    parent->following_bytes = kFinalListBytes;
  }
  const SegmentExtent extent{.first_index = header.header.height - first_height,
                             .is_last = true,
                             .preceding_bytes = kPushedListBytes};
  state.segment = {extent, nullptr, now, now};
  state.segment->series_height = first_height;
}

}  // namespace blockrelay
