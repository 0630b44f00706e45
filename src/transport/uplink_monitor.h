// Separates the queue of the node's own uplink from the queues of single paths.
#pragma once

#include <deque>

#include "transport/rate_controller.h"

namespace blockrelay {

/// Divides the sent packets into measurement intervals, and reports each interval's minimum
/// queueing delay over all links to a RateController. Jitter, a stalled peer, a slow peer and a
/// peer that exaggerates its delays can only add delay, so the minimum excludes them. One link can
/// show that there is no queue; reporting a queue requires feedback from a quorum of links.
class UplinkMonitor {
 public:
  explicit UplinkMonitor(RateController& controller) : controller_(controller) {}

  void set_responsive_link_count(std::size_t link_count);
  /// Sets the uplink_offset and interval_number of packet.
  void add_packet(LinkId link_id, SentPacket& packet);
  /// Withholds the current interval from the controller, because a stall of this process delays the
  /// packets of all links, as a queue would.
  void record_stall() { intervals_.back().has_stall = true; }
  /// Takes the outcome of a PacketKind::kRegular packet.
  void handle_outcome(LinkId link_id, const SentPacket& packet, const PacketOutcome& outcome);
  /// Passes the intervals whose feedback is sufficient, or overdue, to the controller.
  void report_intervals(TimePoint now);

  /// Returns true if the current interval lacks only a packet on a link outside get_used_links().
  bool needs_another_link() const { return needs_another_link_; }
  const LinkSet& get_used_links() const { return intervals_.back().used_links; }
  /// Returns the uplink's queueing delay for packet, or the latest known one.
  Duration get_queue_delay(const SentPacket& packet) const;
  /// Returns when the node last sent more than occasional packets.
  TimePoint get_last_busy_time() const { return last_busy_time_; }
  /// Returns when a long queue last formed within one interval, too fast for the controller.
  TimePoint get_last_overload_time() const { return last_overload_time_; }

 private:
  struct Interval {
    TimePoint start_time = kDistantPast;
    std::size_t sent_bytes = 0;
    std::uint32_t outcome_count = 0;
    std::uint32_t lost_count = 0;
    bool has_stall = false;
    LinkSet used_links;
    LinkSet reporting_links;
    IntervalReport report;
  };

  /// The result is at least intervals_.size() if the interval has been removed.
  std::size_t get_interval_index(const SentPacket& packet) const {
    return static_cast<std::uint32_t>(packet.interval_number - first_interval_number_);
  }
  void add_reporting_link(LinkId link_id, std::size_t interval_index, Duration queue_delay);
  double compute_preceding_lost_share(std::size_t interval_index) const;
  /// Returns false if the interval must wait for more feedback.
  bool report_interval(TimePoint now, std::size_t interval_index);

  RateController& controller_;
  /// The last interval is still open. The first reported_count_ have been reported.
  std::deque<Interval> intervals_{1};
  std::size_t reported_count_ = 0;
  std::uint32_t first_interval_number_ = 0;
  std::uint32_t open_interval_number_ = 0;
  std::uint64_t uplink_offset_ = 0;
  std::size_t min_quorum_ = 0;
  bool needs_another_link_ = false;
  double recent_loss_rate_ = 0;
  Duration latest_queue_delay_{};
  TimePoint latest_sample_send_time_ = kDistantPast;
  TimePoint last_busy_time_ = kDistantPast;
  TimePoint last_overload_time_ = kDistantPast;
};

}  // namespace blockrelay
