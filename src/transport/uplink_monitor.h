// Separates the queue and the losses of the node's own uplink from those of single paths.
#pragma once

#include <deque>

#include "transport/delay_estimator.h"
#include "transport/measurement.h"

namespace blockrelay {

struct UplinkLoss {
  /// The share of lost packets beyond what random loss could explain.
  double share = 0;
  /// Most links have lost so many packets that the uplink must have dropped them.
  bool is_overflow = false;

  double get_overflow_share() const { return is_overflow ? share : 0; }
};

/// The feedback for the packets that the node sent on all links during duration, up to end_time.
/// Consecutive samples overlap, and their ends are interval_duration apart.
struct UplinkSample {
  UplinkLoss loss;
  /// If this is 0, too few intervals have been measured, and only loss is valid.
  Duration duration{};
  TimePoint end_time;
  Duration interval_duration{};
  double send_rate = 0;
  bool is_pacer_limited = false;
  /// The queue that has persisted near end_time, and the change of the queue during the sample.
  Duration queue_delay{};
  Duration queue_growth{};
  /// The part of the links' delay that queue_delay omits, because ordered jitter could explain it.
  Duration jitter_delay{};
  /// The delay at end_time, with nothing subtracted.
  Duration end_delay{};
  /// The range of the links' delays between bursts. Ordered jitter adds as much to a dense flow.
  Duration idle_jitter{};
  /// Either of those can reach this value without any queue.
  Duration noise{};
  /// The links that have recently carried a packet with has_load.
  LinkSet loaded_links;
  /// The delay is that of more than half of the node's links, so no few peers can have caused it.
  bool covers_most_links = false;
};

/// Divides the sent packets into intervals, and produces one sample after each.
/// - A link's delay in an interval is the least of its packets. The uplink's delay and loss are
///   those that two thirds of the links reach, once a majority has answered. A slow or lying peer
///   can therefore neither invent a queue nor hide one.
/// - It measures the noise of that delay. More noise lengthens the samples and raises the delay
///   that counts as a queue, so no constant depends on the jitter.
class UplinkMonitor {
 public:
  void set_responsive_link_count(std::size_t count) {
    responsive_link_count_ = count;
    min_quorum_ = std::min(count, kQuorumLinkCount);
  }
  /// Sets the measurement_number of packet.
  void add_packet(LinkId link_id, SentPacket& packet, double pacing_rate, bool is_measured = true);
  void handle_outcome(TimePoint now, LinkId link_id, const SentPacket& packet,
                      const PacketOutcome& outcome);
  /// Takes the change of a link's delay between two packets outside a burst. Returns true if the
  /// delays of all links change together, which means that another flow fills the uplink's queue.
  bool add_idle_delay_change(Duration change);
  /// Withholds the packets that have been sent so far from later samples.
  void discard_intervals();
  /// Evaluates the intervals whose feedback is sufficient or overdue, up to the first sample.
  std::optional<UplinkSample> poll_sample(TimePoint now);

  /// A burst is a period with more than occasional packets and without a pause of kFeedbackTimeout.
  bool is_in_burst(TimePoint now) const { return now - last_busy_time_ <= kFeedbackTimeout; }

  /// Returns true if the current interval lacks only a packet on a link outside get_used_links().
  bool needs_another_link() const { return needs_another_link_; }
  const LinkSet& get_used_links() const { return intervals_.back().used_links; }
  /// Returns how much of the queueing delay of packet all links had in common, including its noise.
  Duration get_common_delay(const SentPacket& packet) const;

 private:
  struct LinkFeedback {
    LinkId link_id = 0;
    std::uint32_t sent_count = 0;
    std::uint32_t outcome_count = 0;
    std::uint32_t lost_count = 0;
    Duration min_delay = Duration::max();
  };

  struct Interval {
    TimePoint start_time = kDistantPast;
    TimePoint end_time = kDistantPast;
    double pacing_rate = 0;
    std::size_t sent_bytes = 0;
    /// The part of sent_bytes that is acknowledged promptly.
    std::size_t regular_bytes = 0;
    bool is_disturbed = false;
    LinkSet used_links;
    LinkSet loaded_links;
    std::vector<LinkFeedback> links;
    /// Set when the interval is evaluated.
    Duration delay{};
  };

  /// The result is at least intervals_.size() if the interval has been removed.
  std::size_t get_interval_index(const SentPacket& packet) const {
    return static_cast<std::uint32_t>(packet.measurement_number - first_interval_number_);
  }
  /// Returns false if too few links of the interval have a delay.
  bool measure_delay(Interval& interval);
  void update_noise(TimePoint now);
  /// These two cover the intervals up to the last evaluated one.
  UplinkSample build_sample() const;
  UplinkLoss measure_loss(std::size_t interval_count) const;

  /// The last interval is still open. The first evaluated_count_ have been evaluated, and the last
  /// measured_count_ of those have a delay.
  std::deque<Interval> intervals_{1};
  std::size_t evaluated_count_ = 0;
  std::size_t measured_count_ = 0;
  std::uint32_t first_interval_number_ = 0;
  std::size_t responsive_link_count_ = 0;
  std::size_t min_quorum_ = 0;
  bool needs_another_link_ = false;
  /// The loss rate of keepalives between bursts, which the node's own rate cannot have caused.
  RunningMean<kLossSampleCount> idle_loss_rate_;
  RunningMean<64> idle_delay_change_s_;
  /// The number of consecutive idle delays that have risen, or its negative if they have fallen.
  int idle_trend_length_ = 0;
  /// The absolute second difference of the delay, which a steadily changing queue leaves at 0.
  RunningMean<16> delay_curvature_s_;
  Duration noise_{};
  RecentMinimum min_burst_delay_;
  Duration latest_delay_{};
  TimePoint last_busy_time_ = kDistantPast;
};

}  // namespace blockrelay
