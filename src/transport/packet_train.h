// One train of a probe: the order of its packets, and what their outcomes reveal.
#pragma once

#include "transport/measurement.h"

namespace blockrelay {

/// The fewest packets from which one link measures a train.
constexpr std::size_t kMinPacketsPerLink = 8;

/// The line that relates one link's arrival times to the bytes of the whole train.
struct TrainFit {
  /// Noise can make it 0 or negative.
  double seconds_per_byte = 0;
  /// The length of the fitted part.
  double span_bytes = 0;
  /// The mean distance of the arrival times from the line.
  double residual_s = 0;
  /// How far the train's unfitted start is ahead of that rate, as behind a token bucket.
  double bucket_s = 0;
};

struct TrainResult {
  std::vector<TrainFit> fits;
  LinkSet fitted_links;
  /// The packets of the head that the uplink accepted before its queue overflowed, if it did.
  std::size_t accepted_count = 0;
  bool has_overflowed = false;
  /// The rate at which the full queue accepted the tail.
  std::optional<double> tail_rate;
  /// The sender was too slow, or was preempted for too long, to show a higher rate than this.
  double max_visible_rate = 0;
};

/// The head is sent without pacing, so other traffic cannot enter between its packets, and their
/// arrival times show the capacity even beside a TCP flow. The optional tail is paced faster than
/// the capacity, so it keeps the queue full, and its delivered share needs no arrival times.
/// Both use several links in turn, so each link measures the whole train while its downlink carries
/// only a part.
class PacketTrain {
 public:
  struct Shape {
    std::size_t head_length = kMinPacketsPerLink;
    std::size_t tail_length = 0;
    double tail_send_rate = 0;
  };

  struct Packet {
    std::size_t link_index = 0;
    /// No later packet of the train uses this link.
    bool is_last = false;
  };

  PacketTrain(TimePoint now, const Shape& shape, std::vector<std::size_t> link_indexes);

  bool is_sending() const { return sent_count_ < outcomes_.size(); }
  /// Returns the earliest time of the next packet.
  TimePoint get_release_time() const;
  Packet pop_packet(TimePoint now);
  /// Sets the measurement_number of that packet.
  void add_packet(SentPacket& packet) const { packet.measurement_number = sent_count_ - 1; }
  /// Notes that the packets so far have left the host.
  void confirm_departure(TimePoint now);
  void handle_outcome(const SentPacket& packet, const PacketOutcome& outcome);

  TimePoint get_start_time() const { return start_time_; }
  /// Returns true if every outcome is known or overdue.
  bool is_complete(TimePoint now) const;
  TrainResult compute_result() const;

 private:
  struct Outcome {
    bool is_delivered = false;
    /// By the receiver's clock.
    std::optional<Duration> arrival_time;
  };

  /// Returns the index in link_indexes_ of a packet's link.
  std::size_t get_link_slot(std::size_t index) const;
  std::size_t count_accepted_packets() const;
  double compute_delivered_tail_share() const;

  Shape shape_;
  std::vector<std::size_t> link_indexes_;
  std::vector<Outcome> outcomes_;
  std::size_t sent_count_ = 0;
  std::size_t outcome_count_ = 0;
  TimePoint start_time_;
  std::optional<TimePoint> head_end_time_;
  TimePoint last_send_time_;
  Duration max_tail_gap_{};
};

}  // namespace blockrelay
