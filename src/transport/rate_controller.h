// Node-wide congestion control. Rates are wire bytes per second.
#pragma once

#include "transport/competition_detector.h"
#include "transport/sent_packet.h"

namespace blockrelay {

/// Keeps three rates, each with its own evidence and lifetime:
/// - The capacity is the uplink's own rate. Only a probe lowers it, so other traffic, jitter and
///   congested peers cannot.
/// - The available rate is what the uplink delivers to this node now. A queue sets it to the
///   delivery rate, but not below a fair share of the capacity unless even that is not delivered.
///   Without a queue it grows. Each burst starts at the capacity, so no block slows the next.
/// - The pacing rate is below the available rate while a queue drains, and otherwise above it.
/// Beside a competing flow a long transfer keeps to its fair share. Rationale: TCP needs seconds
/// without loss to claim the rest.
class RateController {
 public:
  explicit RateController(std::optional<double> max_rate);

  /// Each takes the result of a probe.
  void set_capacity(double capacity);
  void confirm_capacity();
  void handle_sample(TimePoint now, const UplinkSample& sample);
  void finish_burst();
  void request_probe() { needs_probe_ = true; }

  /// Returns true if traffic has contradicted the last probe.
  bool needs_probe() const { return needs_probe_; }
  /// Returns the permitted rate that is closest to rate.
  double clamp_rate(double rate) const;
  double get_capacity() const { return capacity_; }
  double get_available_rate() const { return burst_.available_rate; }
  double get_pacing_rate() const { return burst_.pacing_rate; }

 private:
  struct Burst {
    double available_rate = 0;
    double pacing_rate = 0;
    double min_rate = 0;
    /// The available rate at the end of the last probe, or at the start of the burst.
    double rate_at_probe = 0;
    /// The share by which the pacing rate exceeds the available rate, and since when it has.
    double excess_share = 0;
    std::optional<TimePoint> excess_start_time;
    CompetitionDetector competition;
    bool has_sample = false;
  };

  void reduce_rate(TimePoint now, const UplinkSample& sample, bool is_overloaded);

  void raise_rate(TimePoint now, const UplinkSample& sample, Duration margin);

  double max_rate_;
  double capacity_ = 0;
  double probed_capacity_ = 0;
  bool needs_probe_ = false;
  Burst burst_;
};

}  // namespace blockrelay
