#include "stream/control_sender.h"

#include <algorithm>
#include <utility>

#include "stream/segment_parameters.h"

namespace blockrelay {

void ControlSender::set_queued_symbol_count(std::size_t symbol_count) {
  queue_ms_ =
      std::min<double>(1e3 * symbol_count * kSymbolWireBytes / state_.uplink_rate, UINT16_MAX);
}

StreamStatus ControlSender::build_status(const StreamLink& link) const {
  StreamStatus status{.sequence_number = link.sent_status.sequence_number + 1,
                      .is_complete = demand_.is_complete(),
                      .is_producer = state_.is_producer,
                      .offered = link.offered,
                      .required_body_symbol_count = demand_.get_required_body_symbol_count(),
                      .uplink_kilobytes_per_second = to_kilobytes_per_second(state_.uplink_rate)};
  status.queue_ms = queue_ms_;
  parents_.fill_status(link, status);
  if (state_.segment && !state_.is_producer) {
    std::ranges::transform(state_.path_latencies, status.offered_paths.emplace().begin(),
                           encode_path_latency);
  }
  for (const StreamLink& other : state_.links) {
    if (&other == &link || state_.is_excessive_subscriber(other)) continue;
    status.subscription_count += std::popcount(other.peer_status.subscribed);
  }
  visit_substreams(get_advertised_stripes(link), [&](std::uint32_t substream) {
    status.held_counts[substream] = state_.symbols.get_held_count(substream);
  });
  return status;
}

TimePoint ControlSender::get_status_deadline(TimePoint now, const StreamLink& link) const {
  const StreamStatus &sent = link.sent_status, &received = link.peer_status;
  const StripeMask subscribed = parents_.get_subscribed_stripes(link);
  bool is_urgent = subscribed != sent.subscribed || link.offered != sent.offered ||
                   demand_.is_complete() != sent.is_complete ||
                   (sent.routed & ~parents_.get_routed_stripes()) != 0 ||
                   (subscribed != 0 && parents_.get_retry_count() != sent.retry_count);
  bool has_change = false;
  if (state_.segment && !received.is_producer) {
    // An unanswered offer occupies the peer's offer window.
    const StripeMask newly_routed = parents_.get_routed_stripes() & ~sent.routed;
    is_urgent |= (newly_routed & received.offered) != 0;
    has_change = newly_routed != 0;
  }
  visit_substreams(subscribed, [&](std::uint32_t substream) {
    const std::int64_t frontier = state_.symbols.get_frontier(substream);
    const std::int64_t remaining_count = demand_.get_limit(substream) - frontier;
    const std::int64_t reported_count = sent.subscriptions[substream].end - frontier;
    // The parent would otherwise stop too early, or send many surplus symbols.
    is_urgent |= remaining_count > 0 && 3 * reported_count < 2 * remaining_count;
    is_urgent |=
        2 * reported_count > 3 * std::max<std::int64_t>(0, remaining_count) + kBatchSymbolCount;
    has_change |= remaining_count != reported_count;
  });
  if (!received.is_complete || (received.is_producer && !demand_.is_complete())) {
    visit_substreams(get_advertised_stripes(link), [&](std::uint32_t substream) {
      has_change |= state_.symbols.get_held_count(substream) != sent.held_counts[substream];
    });
  }
  if (is_urgent) return now;
  return has_change ? link.sent_status_time + state_.get_status_interval(now) : kNoDeadline;
}

TimePoint ControlSender::schedule_changed_statuses(TimePoint now) {
  TimePoint next_deadline = kNoDeadline;
  for (StreamLink& link : state_.links) {
    const TimePoint deadline = get_status_deadline(now, link);
    if (deadline <= now) {
      schedule_status(link);
    } else {
      next_deadline = std::min(next_deadline, deadline);
    }
  }
  return next_deadline;
}

bool ControlSender::should_send_sample(const StreamLink& link) const {
  // Until its sample arrives, a later segment has the estimate of the previous one.
  const bool is_later_segment = state_.segment && state_.segment->first_index > 0;
  return link.is_sample_pending && !state_.sample.bytes.empty() &&
         (!is_later_segment || (link.peer_status.subscribed & kSampleStripes) != 0);
}

bool ControlSender::poll_datagram(TimePoint now, const LinkSet& writable_links,
                                  OutgoingDatagram& datagram) {
  if (!std::exchange(has_due_datagram_, false)) return false;
  StreamLink* sample_link = nullptr;
  for (StreamLink& link : state_.links) {
    const bool is_sample_due = should_send_sample(link);
    has_due_datagram_ |= link.is_announcement_pending || link.is_status_pending || is_sample_due;
    if (!writable_links[link.link_id]) continue;
    if (std::exchange(link.is_announcement_pending, false)) {
      const bool is_retained =
          demand_.is_complete() && (!state_.is_producer || state_.are_most_peers_complete());
      const AnnouncementIndex index{is_retained, state_.announcement_latency};
      WireWriter writer =
          begin_datagram(datagram, link.link_id,
                         {state_.handle, index.encode_index(), DatagramType::kAnnouncement});
      write_announcement(writer, state_.announcement);
      return true;
    }
    if (std::exchange(link.is_status_pending, false)) {
      link.sent_status = build_status(link);
      link.sent_status_time = now;
      WireWriter writer =
          begin_datagram(datagram, link.link_id, {state_.handle, 0, DatagramType::kStatus});
      write_status(writer, link.sent_status);
      return true;
    }
    if (is_sample_due && sample_link == nullptr) sample_link = &link;
  }
  if (sample_link == nullptr) return false;
  sample_link->is_sample_pending = false;
  begin_datagram(datagram, sample_link->link_id, {state_.handle, 0, DatagramType::kSample});
  datagram.tail = state_.sample;
  return true;
}

bool ControlSender::poll_early_status(TimePoint now, StreamLink& link, OutgoingDatagram& datagram) {
  if (get_status_deadline(now, link) > now + state_.get_tick_interval(now)) return false;
  schedule_status(link);
  return poll_datagram(now, LinkSet().set(link.link_id), datagram);
}

}  // namespace blockrelay
