// Measures the uplink's capacity with packet trains.
#pragma once

#include "transport/packet_train.h"
#include "transport/rate_controller.h"

namespace blockrelay {

/// A probe is a series of trains, one at a time. The first probe starts with the first link.
/// - A train is sent without pacing, so other traffic cannot enter between its packets, and the
///   result is the capacity even while a TCP flow fills the uplink.
/// - Its packets go to several links in turn. Each link measures the rate of the whole train while
///   its downlink carries only a part. The result is the median.
/// - Trains grow until their results agree, so only a noisy path or a token bucket costs many
/// bytes.
/// - If they fill the queue and still disagree, arrival times are of no use, as behind a policer or
///   under extreme jitter. A refill train then fills the queue, pauses, and fills it again: the
///   packets that are accepted the second time equal those that have left during the pause.
class UplinkProber {
 public:
  struct TrainPacket {
    std::size_t link_index = 0;
    /// No later packet of the train uses this link.
    bool is_last = false;
  };

  explicit UplinkProber(RateController& controller) : controller_(controller) {}

  /// Returns true if the next packet continues a train, and so waits only for get_release_time().
  bool is_sending_train() const { return train_ && train_->sent_count < train_->packets.size(); }
  TimePoint get_release_time() const {
    return train_->sent_count == train_length_ ? train_->start_time + train_->pause : kDistantPast;
  }
  bool is_repeating() const { return last_repeat_time_ != kDistantPast; }
  bool has_filled_queue() const { return queue_packet_count_.has_value(); }
  /// The caller sends a full-size PacketKind::kTrain packet for each result.
  std::optional<TrainPacket> poll_train_packet(TimePoint now, const LinkSet& responsive_links);
  /// Sets the measurement_number of that packet.
  void add_packet(SentPacket& packet) { packet.measurement_number = next_packet_number_++; }
  void handle_outcome(const SentPacket& packet, const PacketOutcome& outcome);
  void remove_link(LinkId link_id);
  /// Ends a train whose peers are silent. Call about once per second.
  void expire_train(TimePoint now);
  /// Starts another probe, with exponential back-off, if the last one was imprecise or the
  /// controller doubts its result.
  void repeat_probe_if_needed(TimePoint now);

 private:
  struct PacketResult {
    bool is_delivered = false;
    /// By the receiver's clock.
    std::optional<Duration> arrival_time;
    /// From the start of the train until the packet left the queue, at most.
    Duration departure_delay{};
  };

  /// Packet i uses link_indexes[i % link_indexes.size()].
  struct Train {
    TimePoint start_time;
    /// Between the starts of the two halves of a refill train.
    Duration pause{};
    std::uint32_t first_packet_number = 0;
    std::vector<std::size_t> link_indexes;
    std::vector<PacketResult> packets;
    std::size_t sent_count = 0;
    std::size_t outcome_count = 0;
  };

  /// The fits of the trains that have the current length.
  struct Samples {
    std::vector<double> seconds_per_byte;
    std::vector<double> span_bytes;
    std::vector<double> residuals_s;
    std::vector<double> refill_rates;
    LinkSet links;
    std::size_t train_count = 0;
    std::size_t stalled_train_count = 0;
    /// The responsive links at the time of the first train.
    std::size_t available_link_count = 0;
  };

  /// The medians of those fits.
  struct Summary {
    double span_bytes = 0;
    double residual_s = 0;
    double duration_s = 0;
    double rate = 0;
    /// rate, limited to what a train of this length can show.
    double provisional_rate = 0;
    /// Relative to the median slope.
    double deviation = 0;
    /// The rate is so far above the upload limit that its exact value does not matter.
    bool exceeds_limit = false;
    /// The points are far from their lines.
    bool has_stall = false;
    bool do_agree = false;
  };

  void start_probe();
  void start_train(TimePoint now, const LinkSet& responsive_links);
  std::size_t count_accepted_packets(std::size_t first_index) const;
  void add_refill_sample(std::size_t queue_packet_count);
  void add_samples();
  Summary summarize_fits();
  /// Decides whether the next train is a refill train. Returns true if it has finished the probe.
  bool apply_refill_rates(const Summary& fits);
  /// Returns false if the length is sufficient, or cannot grow.
  bool lengthen_trains(const Summary& fits);
  double compute_final_rate(const Summary& fits) const;
  void finish_train();
  void finish_probe(double rate, double relative_error);

  RateController& controller_;
  std::optional<Train> train_;
  Samples samples_;
  bool is_probing_ = true;
  /// The packets of the current probe.
  std::size_t sent_packet_count_ = 0;
  /// The highest lower bound of the rate from its trains' absolute delays and accepted bytes.
  double proven_rate_ = 0;
  std::size_t train_length_ = 8;
  /// The packets of the last train that fitted in the bottleneck's queue, if that overflowed.
  std::optional<std::size_t> queue_packet_count_;
  /// The last two trains overflowed after equally many packets, which other traffic would prevent.
  bool may_have_policer_ = false;
  bool needs_refill_train_ = false;
  Duration refill_pause_ = 20ms;
  std::size_t previous_link_index_ = kMaxLinkCount - 1;
  std::uint32_t next_packet_number_ = 0;
  /// The relative error of the result that the controller has.
  std::optional<double> result_error_;
  TimePoint last_repeat_time_ = kDistantPast;
  Duration repeat_interval_{};
};

}  // namespace blockrelay
