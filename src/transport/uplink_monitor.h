// Separates the queue and the losses of the node's own uplink from those of single paths.
#pragma once

#include <deque>

#include "transport/delay_estimator.h"
#include "transport/rate_controller.h"

namespace blockrelay {

/// Divides the sent packets into intervals, and gives a RateController one sample after each.
/// - A link's delay in an interval is the least of its packets. The uplink's delay and loss are
///   those that two thirds of the links reach, once a majority has answered. A slow or lying peer
///   can therefore neither invent a queue nor hide one.
/// - It measures the noise of that delay. More noise lengthens the samples and raises the delay
///   that counts as a queue, so no constant depends on the jitter.
class UplinkMonitor {
 public:
  explicit UplinkMonitor(RateController& controller) : controller_(controller) {}

  void set_responsive_link_count(std::size_t link_count);
  /// Sets the measurement_number of packet.
  void add_packet(LinkId link_id, SentPacket& packet);
  /// Withholds the current interval from the controller, and for kFeedbackTimeout every sample
  /// without overflow. Rationale: an overloaded host delays all links' packets, as a queue would.
  void record_stall(TimePoint now) {
    intervals_.back().is_disturbed = true;
    last_stall_time_ = now;
  }
  TimePoint get_last_stall_time() const { return last_stall_time_; }
  void handle_outcome(LinkId link_id, const SentPacket& packet, const PacketOutcome& outcome);
  /// Evaluates the intervals whose feedback is sufficient or overdue.
  void report_intervals(TimePoint now);

  /// Returns true if the current interval lacks only a packet on a link outside get_used_links().
  bool needs_another_link() const { return needs_another_link_; }
  const LinkSet& get_used_links() const { return intervals_.back().used_links; }
  /// Returns how much of the queueing delay of packet all links had in common, including its noise.
  Duration get_common_delay(const SentPacket& packet) const;
  /// A burst is a period with more than occasional packets and without a pause of kFeedbackTimeout.
  /// Returns std::nullopt between bursts.
  std::optional<TimePoint> get_burst_start_time() const { return burst_start_time_; }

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
    /// The used links that have carried a packet with has_load.
    LinkSet loaded_links;
    std::vector<LinkFeedback> links;
    /// Set when the interval is evaluated.
    Duration delay{};
  };

  /// The result is at least intervals_.size() if the interval has been removed.
  std::size_t get_interval_index(const SentPacket& packet) const {
    return static_cast<std::uint32_t>(packet.measurement_number - first_interval_number_);
  }
  /// Starts a new burst if the rate was reduced by samples of at most half of the loaded links.
  /// Rationale: while a few peers receive everything, their own congestion looks like the uplink's,
  /// and must not slow a later block for the others.
  void add_loaded_link(TimePoint now, LinkId link_id);
  void finish_burst();
  /// Returns false if the first unreported interval must wait for more feedback.
  bool evaluate_interval(TimePoint now);
  void report_sample(TimePoint now);
  /// Covers the intervals from first_index to the first unreported one.
  UplinkLoss measure_loss(std::size_t first_index) const;
  Duration get_noise() const;

  RateController& controller_;
  /// The last interval is still open. The first reported_count_ have been evaluated, and the last
  /// measured_count_ of those have a delay.
  std::deque<Interval> intervals_{1};
  std::size_t reported_count_ = 0;
  std::size_t measured_count_ = 0;
  std::uint32_t first_interval_number_ = 0;
  std::size_t min_quorum_ = 0;
  bool needs_another_link_ = false;
  /// The loaded links of the recent intervals up to the latest sample, and the others since.
  LinkSet sampled_links_;
  LinkSet unsampled_links_;
  /// The loss rate of keepalives between bursts, which the node's own rate cannot have caused.
  RunningMean<256> idle_loss_rate_;
  /// The absolute second difference of the delay, which a steadily changing queue leaves at 0.
  RunningMean<16> delay_curvature_s_;
  RecentMinimum min_burst_delay_;
  Duration latest_delay_{};
  std::optional<TimePoint> burst_start_time_;
  TimePoint last_stall_time_ = kDistantPast;
  TimePoint last_busy_time_ = kDistantPast;
};

}  // namespace blockrelay
