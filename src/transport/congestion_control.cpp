#include "transport/congestion_control.h"

#include <utility>

namespace blockrelay {

CongestionControl::CongestionControl(std::optional<double> max_rate, const HostLoad& host_load)
    : host_load_(host_load),
      pacer_(max_rate.value_or(HUGE_VAL)),
      controller_(max_rate.value_or(HUGE_VAL), host_load),
      probe_(max_rate.value_or(HUGE_VAL), host_load) {}

const PathLimiter& CongestionControl::add_link(LinkId link_id) {
  allocator_.add_link(link_id);
  return links_.emplace(link_id, std::make_unique<LinkState>())->limiter;
}

void CongestionControl::remove_link(LinkId link_id) {
  set_responsive(link_id, false);
  tcp_links_.reset(link_id);
  provisional_links_.reset(link_id);
  limited_links_.reset(link_id);
  granted_links_.reset(link_id);
  downlink_.remove_link(link_id);
  allocator_.remove_link(link_id);
  links_.erase(link_id);
}

void CongestionControl::set_responsive(LinkId link_id, bool is_responsive) {
  if (responsive_links_[link_id] == is_responsive) return;
  responsive_links_.set(link_id, is_responsive);
  update_measured_links();
}

void CongestionControl::set_tcp(LinkId link_id, bool is_tcp) {
  tcp_links_.set(link_id, is_tcp);
  if (is_tcp && !probe_.has_result() && (responsive_links_ & ~tcp_links_).none())
    controller_.set_capacity({.rate = probe_.get_assumed_tcp_rate(),
                              .accepted_count = controller_.get_capacity().accepted_count});
  update_measured_links();
}

void CongestionControl::set_provisional(LinkId link_id, bool is_provisional) {
  provisional_links_.set(link_id, is_provisional);
  update_measured_links();
}

void CongestionControl::update_measured_links() {
  const LinkSet measured_links = responsive_links_ & ~tcp_links_ & ~provisional_links_;
  monitor_.set_responsive_link_count(measured_links.count());
  probe_.set_links(measured_links);
}

void CongestionControl::add_sent_packet(LinkId link_id, SentPacket& packet, Duration min_rtt) {
  monitor_.add_packet(link_id, packet, get_pacing_rate(), /*is_measured=*/!tcp_links_[link_id]);
  if (packet.kind == PacketKind::kTrain) {
    pacer_.add_train_packet(packet.send_time);
    return probe_.get_train()->add_packet(packet);
  }
  pacer_.add_packet(packet.send_time, packet.wire_bytes);
  if (packet.kind != PacketKind::kRegular) return;
  links_.at(link_id)->limiter.add_packet(packet, min_rtt);
  if (monitor_.is_in_burst(packet.send_time) && controller_.add_packet(link_id, packet)) {
    monitor_.discard_intervals();
  }
}

void CongestionControl::start_block(TimePoint now) {
  controller_.start_block(now);
  // Segments and chains start blocks faster than any feedback arrives.
  if (now > std::exchange(block_start_time_, now) + kFeedbackTimeout) monitor_.discard_intervals();
}

void CongestionControl::add_received_packet(TimePoint now, LinkId link_id,
                                            const ReceivedPacket& packet) {
  LinkState& link = *links_.at(link_id);
  if (packet.one_way_delay) {
    link.limiter.set_grant(now, packet.grant);
    granted_links_[link_id] = packet.grant.has_value();
    if (packet.grant &&
        2 * (granted_links_ & responsive_links_).count() > responsive_links_.count())
      probe_.mark_downlinks_full(now + kFeedbackTimeout);
  }
  if (packet.downlink_rate) {
    link.limiter.set_downlink_rate(now, *packet.downlink_rate);
    limited_links_.set(link_id);
  }
  if (tcp_links_[link_id]) return;
  allocator_.add_packet(link_id, packet,
                        downlink_.add_packet(link_id, packet, link.jitter.get_range()));
}

void CongestionControl::handle_report(TimePoint now, LinkId link_id, const AckReport& report) {
  LinkState& link = *links_.at(link_id);
  const bool is_in_burst = monitor_.is_in_burst(now);
  const Duration jitter = link.jitter.get_range();
  for (const auto& [packet, outcome] : report.packets) {
    if (packet.kind == PacketKind::kTrain) {
      if (probe_.get_train()) probe_.get_train()->handle_outcome(packet, outcome);
      continue;
    }
    if (outcome.is_lost && report.is_outage) continue;
    monitor_.handle_outcome(now, link_id, packet, outcome);
    loss_countdown_ = outcome.is_lost ? kLossHistoryPackets : std::max(loss_countdown_ - 1, 0);
    std::optional<Duration> path_delay;
    // TCP controls its own path, and its slow start would pass for a standing queue.
    if (outcome.delay && !tcp_links_[link_id]) {
      if (!is_in_burst && packet.kind == PacketKind::kKeepalive &&
          monitor_.add_idle_delay_change(link.jitter.add_sample(outcome.delay->one_way_delay))) {
        controller_.mark_queue_shared(now);
      }
      path_delay = outcome.delay->queue_delay - std::max(monitor_.get_common_delay(packet), jitter);
    }
    if (packet.kind != PacketKind::kRegular) continue;
    link.limiter.handle_outcome(now, packet, outcome.is_lost, path_delay, report.loss_rate);
  }
  // The nearest links notice the uplink's overflow before the monitor can attribute it.
  if (controller_.has_block_overflowed()) link.limiter.clear_congestion_limit();
  limited_links_[link_id] = link.limiter.needs_single_packets(now);
  update_rates(now);
}

std::optional<Duration> CongestionControl::get_min_tail_ping_delay() const {
  // The links take turns, so on a slow uplink each of them pauses after every packet.
  constexpr double kTurnPacketCount = 48;
  if (loss_countdown_ == 0) return std::nullopt;
  return std::max<Duration>(10ms,
                            from_seconds(kTurnPacketCount * kMaxWireBytes / get_pacing_rate()));
}

void CongestionControl::update_rates(TimePoint now) {
  while (const auto sample = monitor_.poll_sample(now)) controller_.handle_sample(now, *sample);
  if (const auto capacity = probe_.poll_result(now, controller_.get_capacity().rate)) {
    controller_.set_capacity(*capacity);
  }
  allocator_.set_uplink_rate(controller_.get_available_rate());
}

void CongestionControl::start_batch(TimePoint now) {
  if (probe_.get_train()) probe_.get_train()->confirm_departure(now);
  if (!monitor_.is_in_burst(now)) controller_.finish_burst(now);
  pacer_.set_rate(get_pacing_rate(), controller_.get_queue_room(now),
                  host_load_.is_overloaded(now));
}

std::optional<PacketTrain::Packet> CongestionControl::poll_train_packet(TimePoint now) {
  if (!probe_.has_result() || !controller_.is_sending_block()) {
    probe_.start_train(now, controller_.needs_probe());
  }
  return is_sending_train() ? std::optional(probe_.get_train()->pop_packet(now)) : std::nullopt;
}

}  // namespace blockrelay
