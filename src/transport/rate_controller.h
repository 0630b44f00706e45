// Node-wide congestion control: the uplink's capacity and the pacing rate, in wire bytes per
// second.
#pragma once

#include "transport/sent_packet.h"

namespace blockrelay {

constexpr std::size_t kIntervalsPerRateSample = 3;

/// The feedback for the packets that the node sent, on all links, in one measurement interval.
struct IntervalReport {
  /// These three describe the packet with the least queueing delay.
  TimePoint send_time;
  TimePoint departure_time;
  std::uint64_t uplink_offset = 0;
  /// The queueing delay that all links have in common.
  Duration queue_delay = Duration::max();
  double pacing_rate = 0;
  /// Covers the preceding intervals, since most losses of this one have not been detected yet.
  double lost_share = 0;
  /// A moving average over a longer time.
  double recent_loss_rate = 0;

  bool has_delay_sample() const { return uplink_offset != 0; }
};

/// - Without a queue, it paces slightly above the capacity. The excess doubles each time the uplink
///   delivers it.
/// - With a queue, it paces below the measured delivery rate, in proportion to the queue. The
///   reduction is bounded, so a competing flow that keeps the queue full gets a share but not all.
/// - Only a persistent queue lowers the probed capacity: not loss alone, or a lack of data.
class RateController {
 public:
  explicit RateController(std::optional<double> max_rate);

  /// Replaces the capacity with the result of a probe.
  void reset_capacity(double capacity);
  /// Takes the reports of consecutive intervals.
  void handle_report(TimePoint now, const IntervalReport& report);
  /// Call instead of handle_report for an interval without a usable measurement.
  void handle_report_gap();

  bool has_queue(const IntervalReport& report) const;
  /// Returns the permitted rate that is closest to rate.
  double clamp_rate(double rate) const;
  double get_capacity() const { return capacity_; }
  double get_pacing_rate() const { return pacing_rate_; }

 private:
  struct RateSample {
    double send_rate = 0;
    /// The rate at which the sent bytes left the queue, or were dropped by it.
    double departure_rate = 0;
    Duration interval_duration{};
    bool is_pacer_limited = false;
  };

  /// The state of one period with a standing queue.
  struct Congestion {
    double measured_rate = 0;
    /// Decays from measured_rate while the queue persists.
    double target_rate = 0;
  };

  std::optional<RateSample> measure_rates() const;
  void handle_uncongested_sample(const RateSample& sample);
  void handle_congested_sample(TimePoint now, const RateSample& sample);
  void set_capacity(double capacity);
  void reset_low_samples();
  void reset_excess();
  void end_congestion();

  double max_rate_;
  double probed_capacity_ = 0;
  double capacity_ = 0;
  double pacing_rate_ = 0;
  /// The share by which the pacing rate exceeds the capacity, and the capacity when it was chosen.
  double excess_share_ = 0;
  double excess_base_rate_ = 0;
  /// The start of the current period at one pacing rate without a queue.
  std::optional<IntervalReport> reference_report_;
  std::optional<Congestion> congestion_;
  /// The congested samples since the capacity was last confirmed.
  std::size_t low_sample_count_ = 0;
  double max_low_rate_ = 0;
  std::vector<IntervalReport> reports_;
};

}  // namespace blockrelay
