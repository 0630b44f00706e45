#include "transport/ack_tracker.h"

#include <algorithm>

namespace blockrelay {
namespace {

/// At this ratio, acknowledgements cost 0.5% of the acknowledged bytes.
constexpr std::size_t kPacketsPerAck = 32;
/// Unless gaps are frequent, the ranges of this many acknowledgements cover each packet.
constexpr std::size_t kAckRedundancy = 8;
constexpr std::size_t kMinAckBytes = 5;
constexpr std::size_t kMinArrivalBytes = 2;

}  // namespace

Duration get_max_ack_delay(Duration min_rtt) {
  return std::clamp<Duration>(min_rtt / 2, 4ms, 50ms);
}

Duration get_gap_ack_delay(Duration min_rtt) { return get_max_ack_delay(min_rtt) / 4; }

bool AckTracker::add_packet(TimePoint arrival_time, const PacketHeader& header, Duration min_rtt) {
  const bool is_in_order = !ranges_.empty() && ranges_.back().end == header.packet_number;
  if (is_in_order) {
    ++ranges_.back().end;
  } else if (!insert_packet_number(header.packet_number)) {
    return false;
  }
  if (header.ack_policy != AckPolicy::kNone && unreported_packets_.size() < kReceiveWindowPackets) {
    unreported_packets_.push_back({header.packet_number, std::max(arrival_time, start_time_)});
  }
  if (header.ack_policy == AckPolicy::kImmediate || unreported_packets_.size() >= kPacketsPerAck) {
    ack_deadline_ = std::min(ack_deadline_, arrival_time);
  } else if (header.ack_policy == AckPolicy::kDelayed) {
    const Duration delay = is_in_order ? get_max_ack_delay(min_rtt) : get_gap_ack_delay(min_rtt);
    ack_deadline_ = std::min(ack_deadline_, arrival_time + delay);
  }
  return true;
}

bool AckTracker::insert_packet_number(std::uint64_t packet_number) {
  if (!ranges_.empty() && packet_number + kReceiveWindowPackets < ranges_.back().end) return false;
  auto next = std::partition_point(ranges_.begin(), ranges_.end(), [&](const PacketRange& range) {
    return range.end <= packet_number;
  });
  if (next != ranges_.end() && next->begin <= packet_number) return false;

  if (next != ranges_.end() && next->begin == packet_number + 1) {
    next->begin = packet_number;
  } else {
    next = ranges_.insert(next, {packet_number, packet_number + 1});
  }
  if (next != ranges_.begin() && std::prev(next)->end == packet_number) {
    std::prev(next)->end = next->end;
    ranges_.erase(next);
  }
  while (ranges_.front().end + kReceiveWindowPackets <= ranges_.back().end) {
    ranges_.erase(ranges_.begin());
  }
  return true;
}

Acknowledgement AckTracker::build_ack(TimePoint now) const {
  const auto reported_packets =
      std::span(unreported_packets_)
          .first(std::min(unreported_packets_.size(), kMaxAckArrivalCount));
  std::uint64_t end_number = ranges_.back().end;
  if (reported_packets.size() < unreported_packets_.size()) {
    // The sender ignores the arrival time of a packet that an earlier range has covered.
    end_number = 0;
    for (const UnreportedPacket& packet : reported_packets) {
      end_number = std::max(end_number, packet.packet_number + 1);
    }
    end_number = std::max(end_number, ranges_.front().begin + 1);
  }
  const std::uint64_t min_number = end_number - std::min(end_number, kReceiveWindowPackets);

  Acknowledgement ack;
  ack.timestamp = now - start_time_;
  for (auto range = ranges_.rbegin(); range != ranges_.rend(); ++range) {
    if (range->end + kAckRedundancy * kPacketsPerAck <= end_number) break;
    if (ack.ranges.size() == kMaxAckRangeCount) break;
    if (range->begin >= end_number) continue;
    ack.ranges.push_back({std::max(range->begin, min_number), std::min(range->end, end_number)});
  }
  for (const UnreportedPacket& packet : reported_packets) {
    if (packet.packet_number < min_number) continue;
    ack.arrivals.push_back({packet.packet_number, now - std::min(now, packet.arrival_time)});
  }
  return ack;
}

bool AckTracker::write_ack(TimePoint now, std::size_t max_bytes, Bytes& output) {
  const std::size_t arrival_count = std::min(unreported_packets_.size(), kMaxAckArrivalCount);
  if (ranges_.empty() || kMinAckBytes + arrival_count * kMinArrivalBytes > max_bytes) return false;
  const std::size_t initial_size = output.size();
  WireWriter writer(output);
  write_acknowledgement(writer, build_ack(now));
  if (output.size() - initial_size > max_bytes) {
    output.resize(initial_size);
    return false;
  }
  unreported_packets_.erase(unreported_packets_.begin(),
                            unreported_packets_.begin() + arrival_count);
  ack_deadline_ = unreported_packets_.empty() ? kNoDeadline : now;
  return true;
}

}  // namespace blockrelay
