#include "transport/congestion_control.h"

namespace blockrelay {
namespace {

/// An ordinary queue has sent or dropped a train by then, whatever the estimate says.
constexpr Duration kMaxWaitAfterTrain = 100ms;
/// A repeated probe waits until a burst has ended or is this old, so that it delays no ordinary
/// block. It waits as long after a stall of the process, which would distort it.
constexpr Duration kProbeDelay = 1s;
/// Only a burst shows reordering, so this spans several block intervals.
constexpr Duration kReorderingLifetime = 300s;

}  // namespace

const CongestionWindow& CongestionControl::add_link(LinkId link_id) {
  return links_.emplace(link_id, std::make_unique<LinkState>())->window;
}

void CongestionControl::remove_link(LinkId link_id) {
  set_responsive(link_id, false);
  paced_links_.reset(link_id);
  prober_.remove_link(link_id);
  downlink_.remove_link(link_id);
  links_.erase(link_id);
}

void CongestionControl::set_responsive(LinkId link_id, bool is_responsive) {
  if (responsive_links_[link_id] == is_responsive) return;
  monitor_.set_responsive_link_count(responsive_links_.set(link_id, is_responsive).count());
}

void CongestionControl::add_sent_packet(LinkId link_id, SentPacket& packet, Duration min_rtt) {
  if (packet.is_in_flight()) {
    CongestionWindow& window = links_.at(link_id)->window;
    window.add_packet(packet, min_rtt);
    paced_links_[link_id] = window.get_release_time() > packet.send_time - min_rtt;
  }
  monitor_.add_packet(link_id, packet);
  if (packet.kind == PacketKind::kTrain) {
    prober_.add_packet(packet);
    if (pacer_.get_release_time() > packet.send_time + kMaxWaitAfterTrain) return;
  }
  pacer_.add_packet(packet.send_time, packet.wire_bytes, get_pacing_rate(), has_recent_loss());
}

void CongestionControl::add_received_packet(TimePoint now, LinkId link_id,
                                            const ReceivedPacket& packet) {
  if (packet.downlink_rate)
    links_.at(link_id)->window.set_downlink_rate(now, *packet.downlink_rate);
  // Gaps say nothing about the downlink if they come from reordering, or from a train, which may
  // overflow its sender's queue. The packet after a train's last loss is a small one.
  if (packet.skipped_count < 0) links_.at(link_id)->last_reordering_time = now;
  const bool is_gap_loss = packet.skipped_count > 0 && packet.has_load &&
                           now - links_.at(link_id)->last_reordering_time > kReorderingLifetime;
  downlink_.add_packet(packet.arrival_time, link_id, packet.wire_bytes,
                       is_gap_loss ? packet.skipped_count : 0);
}

void CongestionControl::handle_report(TimePoint now, LinkId link_id, const AckReport& report) {
  LinkState& link = *links_.at(link_id);
  std::size_t in_flight_bytes = report.in_flight_bytes;
  for (const auto& [packet, outcome] : report.packets) {
    CongestionWindow::Feedback feedback{.send_time = packet.send_time,
                                        .is_lost = outcome.is_lost,
                                        .in_flight_bytes = in_flight_bytes,
                                        .loss_rate = report.loss_rate};
    if (packet.is_in_flight()) in_flight_bytes -= packet.wire_bytes;
    if (packet.kind == PacketKind::kTrain) {
      prober_.handle_outcome(packet, outcome);
      continue;
    }
    if (outcome.is_lost && report.is_outage) continue;
    monitor_.handle_outcome(link_id, packet, outcome);
    loss_countdown_ = outcome.is_lost ? kLossHistoryPackets : std::max(loss_countdown_ - 1, 0);
    if (outcome.delay) {
      if (!monitor_.get_burst_start_time()) link.jitter.add_sample(outcome.delay->one_way_delay);
      feedback.path_queue_delay =
          outcome.delay->queue_delay -
          std::max(monitor_.get_common_delay(packet), link.jitter.get_range());
    }
    if (packet.kind == PacketKind::kRegular) link.window.handle_feedback(now, feedback);
  }
  monitor_.report_intervals(now);
}

void CongestionControl::handle_keepalive_timer(TimePoint now) {
  monitor_.report_intervals(now);
  links_.visit_entries([&](LinkId, const auto& link) { link->window.expire_reduction(now); });
  prober_.expire_train(now);
  if (can_repeat_probe(now)) prober_.repeat_probe_if_needed(now);
}

void CongestionControl::start_batch(TimePoint now) {
  if (host_load_.get_last_stall_time() > monitor_.get_last_stall_time()) monitor_.record_stall(now);
}

bool CongestionControl::can_repeat_probe(TimePoint now) const {
  const TimePoint burst_start_time = monitor_.get_burst_start_time().value_or(kDistantPast);
  return now - std::max(burst_start_time, host_load_.get_last_stall_time()) >= kProbeDelay;
}

bool CongestionControl::can_start_train(TimePoint now) const {
  if (prober_.is_repeating()) return can_repeat_probe(now);
  // Trains that fill the queue would add to an overloaded host's load and measure little.
  return !prober_.has_filled_queue() || !host_load_.is_overloaded(now) ||
         now - last_train_time_ >= kProbeDelay;
}

std::optional<UplinkProber::TrainPacket> CongestionControl::poll_train_packet(TimePoint now) {
  if (!prober_.is_sending_train() && !can_start_train(now)) return std::nullopt;
  const auto packet = prober_.poll_train_packet(now, responsive_links_);
  if (packet) last_train_time_ = now;
  return packet;
}

}  // namespace blockrelay
