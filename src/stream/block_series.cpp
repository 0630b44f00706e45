#include "stream/block_series.h"

#include "stream/segment_parameters.h"

namespace blockrelay {
namespace {

/// The shares of a typical uplink at which the buckets drain. Single streams rarely keep up with a
/// load above the second.
constexpr double kDenseDrainShare = 0.5, kBacklogDrainShare = 0.65;
/// The blocks in the backlog bucket at which a series starts, and the most in any bucket.
constexpr double kStartBlockCount = 1.2, kMaxBlockCount = 6;
/// A single stream is late if most peers lack it this long after its nominal duration. A member of
/// a series takes about as long.
constexpr Duration kMaxSingleStreamDelay = 600ms;
/// How long a series outlasts a late stream. Single streams are then tried again.
constexpr Duration kLateSeriesDuration = 30s;
/// The single streams that precede a series. Their surplus has then cost as much time as the series
/// adds to each block, so a short burst never pays for both.
constexpr std::size_t kMinLeadingBlockCount = 5;
/// Replaces that once a stream is late. With fewer, one slow block would start a series.
constexpr std::size_t kMinLateLeadingBlockCount = 2;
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
  if (parent.announcement.signed_header.header.producer_key != header.producer_key ||
      parent.is_producer != is_producer || !is_dense(now) ||
      std::ranges::any_of(streams_.get_entries(), is_competitor)) {
    return false;
  }
  if (!is_producer) return true;
  return parent.segment ? now < std::max(backlog_drain_time_, min_end_time_) : should_start(now);
}

bool BlockSeries::is_dense(TimePoint now) const {
  const StreamEntry* entry = streams_.find_entry(last_block_id_);
  return dense_drain_time_ > now ||
         (entry != nullptr && !entry->stream->get_state().are_most_peers_complete());
}

bool BlockSeries::should_start(TimePoint now) const {
  const Duration min_backlog = from_seconds(kStartBlockCount * to_seconds(last_duration_));
  return (dense_block_count_ >= kMinLeadingBlockCount && backlog_drain_time_ > now + min_backlog) ||
         (dense_block_count_ >= kMinLateLeadingBlockCount && has_late_stream(now));
}

bool BlockSeries::has_late_stream(TimePoint now) const {
  return std::ranges::any_of(streams_.get_entries(), [&](const StreamEntry& entry) {
    const StreamState& state = entry.stream->get_state();
    return state.is_producer && !state.segment && is_whole_block(state.announcement) &&
           now > state.start_time + last_duration_ + kMaxSingleStreamDelay &&
           !state.are_most_peers_complete();
  });
}

void BlockSeries::add_stream(StreamState& state, double need_fraction, bool is_member) {
  if (!is_whole_block(state.announcement)) return;
  const SignedHeader& header = state.announcement.signed_header;
  const TimePoint now = state.start_time;
  const ObjectCounts& rows = state.geometry.row_counts;
  const double position_count = (rows.manifest + need_fraction * rows.body) / kMaxStripeCount;
  const double duration_s = position_count * to_seconds(state.position_interval);
  if (header.header.parent_id != last_block_id_ || !is_dense(now)) {
    dense_drain_time_ = backlog_drain_time_ = now;
    dense_block_count_ = 0;
  }
  ++dense_block_count_;
  const TimePoint max_drain_time = now + from_seconds(kMaxBlockCount * duration_s);
  const auto add_block = [&](TimePoint& drain_time, double drain_share) {
    drain_time = std::min(std::max(drain_time, now) + from_seconds(duration_s / drain_share),
                          max_drain_time);
  };
  add_block(dense_drain_time_, kDenseDrainShare);
  add_block(backlog_drain_time_, kBacklogDrainShare);
  if (is_member && has_late_stream(now)) min_end_time_ = now + kLateSeriesDuration;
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
