#include "transport/loss_detector.h"

#include "transport/ack_tracker.h"

namespace blockrelay {
namespace {

/// Exceeds the keepalive interval plus any usable RTT.
constexpr Duration kPacketExpiryTime = 4s;
/// Waiting for reordered packets avoids needless repairs, and delays the others. Only a burst shows
/// reordering, so it is remembered for several block intervals.
constexpr Duration kMaxReorderingTime = 200ms;
constexpr int kReorderingDecayCallCount = 256;

}  // namespace

SentPacket& LossDetector::add_packet(const SentPacket& packet) {
  records_.push_back({packet, pending_frames_, packet.kind == PacketKind::kAckOnly});
  pending_frames_.clear();
  if (packet.is_in_flight()) in_flight_bytes_ += packet.wire_bytes;
  return records_.back().packet;
}

bool LossDetector::handle_ack(TimePoint now, TimePoint arrival_time, const Acknowledgement& ack,
                              AckReport& report) {
  check_range("ack_end_number", ack.ranges.front().end, 0, get_next_packet_number());
  acknowledged_end_number_ = std::max(acknowledged_end_number_, ack.ranges.front().end);
  bool has_new_packet = false;
  bool has_late_packet = false;
  if (!ack.arrivals.empty() && ack.arrivals.back().packet_number >= first_packet_number_) {
    // The last packet to arrive has waited least for this acknowledgement.
    const auto& [packet_number, age] = ack.arrivals.back();
    const Record& record = records_[packet_number - first_packet_number_];
    const Duration elapsed_time = arrival_time - record.packet.send_time;
    if (record.packet.kind == PacketKind::kTrain) {
      rtt_estimator_.add_transient_sample(elapsed_time - age);
    } else if (!record.is_resolved) {
      rtt_estimator_.add_sample(now, elapsed_time, age);
    }
  }
  for (const PacketArrival& arrival : ack.arrivals) {
    // An arrival is reported only once, so this packet was wrongly declared lost.
    has_late_packet |= arrival.packet_number < first_packet_number_;
    if (arrival.packet_number < first_packet_number_) continue;
    Record& record = records_[arrival.packet_number - first_packet_number_];
    if (record.is_resolved) continue;
    const TimePoint send_time = record.packet.send_time;
    has_new_packet = true;
    const Duration delay = ack.timestamp - arrival.age - send_time.time_since_epoch();
    const Duration queue_delay = delay - min_one_way_delay_.add_sample(now, delay);
    measure_reordering(arrival.packet_number, delay);
    resolve_record(record, {.delay = DelaySample{delay, queue_delay}}, report);
  }
  if (has_late_packet) {
    reordering_time_ =
        std::min(reordering_time_ + rtt_estimator_.get_min_rtt() / 4, kMaxReorderingTime);
  }
  for (const PacketRange& range : ack.ranges) {
    if (range.end <= first_packet_number_) break;
    const auto end = records_.begin() + (range.end - first_packet_number_);
    for (auto record = end - (range.end - std::max(range.begin, first_packet_number_));
         record != end; ++record) {
      if (record->is_resolved) continue;
      has_new_packet = true;
      resolve_record(*record, {}, report);
    }
  }
  detect_losses(now, report);
  return has_new_packet;
}

void LossDetector::measure_reordering(std::uint64_t packet_number, Duration one_way_delay) {
  if (packet_number >= largest_arrival_number_) {
    largest_arrival_number_ = packet_number;
    largest_arrival_delay_ = one_way_delay;
  } else {
    reordering_time_ =
        std::clamp(one_way_delay - largest_arrival_delay_, reordering_time_, kMaxReorderingTime);
  }
}

void LossDetector::detect_losses(TimePoint now, AckReport& report) {
  const Duration loss_delay = rtt_estimator_.get_rtt_bound(reordering_time_) +
                              get_gap_ack_delay(rtt_estimator_.get_min_rtt());
  trim_history(acknowledged_end_number_, now - loss_delay, report);
  loss_deadline_ = first_packet_number_ < acknowledged_end_number_
                       ? records_.front().packet.send_time + loss_delay
                       : kNoDeadline;
}

void LossDetector::expire_packets(TimePoint now, AckReport& report) {
  reordering_time_ -= reordering_time_ / kReorderingDecayCallCount;
  trim_history(get_next_packet_number(), now - kPacketExpiryTime, report);
}

void LossDetector::trim_history(std::uint64_t end_number, TimePoint max_send_time,
                                AckReport& report) {
  for (; !records_.empty(); records_.pop_front(), ++first_packet_number_) {
    Record& record = records_.front();
    if (record.is_resolved) continue;
    if (first_packet_number_ >= end_number || record.packet.send_time > max_send_time) return;
    resolve_record(record, {.is_lost = true}, report);
  }
}

void LossDetector::resolve_record(Record& record, const PacketOutcome& outcome, AckReport& report) {
  record.is_resolved = true;
  if (record.packet.is_in_flight()) in_flight_bytes_ -= record.packet.wire_bytes;
  report.packets.emplace_back(record.packet, outcome);
  for (const SentFrame& frame : record.frames) {
    if (frame.type != FrameType::kDatagram) {
      resolved_frames_.push_back({frame.type, frame.identifier, outcome.is_lost});
    } else if (outcome.is_lost) {
      report.lost_datagram_tags.push_back(frame.identifier);
    }
  }
}

}  // namespace blockrelay
