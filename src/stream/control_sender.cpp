#include "stream/control_sender.h"

#include <algorithm>
#include <utility>

#include "stream/parameters.h"

namespace blockrelay {
namespace {

/// Returns true if the peer would stop sending too early, or send unneeded symbols, until it
/// receives status.
bool has_urgent_change(const StreamStatus& status, const StreamStatus& sent_status,
                       const SymbolStore& symbols) {
  bool is_urgent = status.subscribed != sent_status.subscribed ||
                   status.is_complete != sent_status.is_complete ||
                   (sent_status.routed & ~status.routed) != 0;
  visit_substreams(status.subscribed, [&](std::uint32_t substream) {
    const std::int64_t frontier = symbols.get_frontier(substream);
    const std::int64_t remaining_count = status.subscriptions[substream].end - frontier;
    const std::int64_t reported_count = sent_status.subscriptions[substream].end - frontier;
    is_urgent |= remaining_count > 0 && 3 * reported_count < 2 * remaining_count;
  });
  return is_urgent;
}

}  // namespace

void ControlSender::schedule_announcement(StreamLink& link) {
  link.is_announcement_pending = has_due_datagram_ = true;
}

void ControlSender::set_queued_symbol_count(std::size_t symbol_count) {
  queue_ms_ =
      std::min<double>(1e3 * symbol_count * kSymbolWireBytes / state_.uplink_rate, UINT16_MAX);
}

void ControlSender::handle_timeout(TimePoint now) {
  if (now < state_.status_deadline) return;
  // A due status waits for poll_datagram and needs no timer.
  has_due_datagram_ = true;
  state_.status_deadline = kNoDeadline;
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
  for (const StreamLink& other : state_.links) {
    if (&other == &link || state_.is_excessive_subscriber(other)) continue;
    status.subscription_count += std::popcount(other.peer_status.subscribed);
  }
  visit_substreams(distributor_.get_advertised_stripes(link), [&](std::uint32_t substream) {
    status.held_counts[substream] = state_.symbols.get_held_count(substream);
  });
  return status;
}

bool ControlSender::schedule_changed_statuses(TimePoint now) {
  bool has_unreported_change = false;
  for (StreamLink& link : state_.links) {
    const StreamStatus status = build_status(link);
    const StreamStatus& sent = link.sent_status;
    const bool needs_progress =
        !link.peer_status.is_complete || (!status.is_complete && link.peer_status.is_producer);
    const bool has_change = status.subscriptions != sent.subscriptions ||
                            (needs_progress && status.held_counts != sent.held_counts);
    if (has_urgent_change(status, sent, state_.symbols) ||
        (has_change &&
         now >= link.last_status_time + state_.timer_scale_factor * kStatusInterval)) {
      state_.schedule_status(now, link);
    } else {
      has_unreported_change |= has_change;
    }
  }
  return has_unreported_change;
}

bool ControlSender::poll_datagram(TimePoint now, const LinkSet& writable_links,
                                  OutgoingDatagram& datagram) {
  if (!std::exchange(has_due_datagram_, false)) return false;
  for (StreamLink& link : state_.links) {
    if (!link.is_announcement_pending && now < link.status_deadline) continue;
    has_due_datagram_ = true;
    if (!writable_links[link.link_id]) continue;
    const bool is_announcement = std::exchange(link.is_announcement_pending, false);
    const bool is_retained = is_announcement && demand_.is_complete() &&
                             (!state_.is_producer || state_.are_most_peers_complete());
    const std::uint32_t index =
        is_announcement ? AnnouncementIndex{is_retained, state_.announcement_latency}.encode_index()
                        : 0;
    WireWriter writer =
        begin_datagram(datagram, link.link_id,
                       {state_.handle, index,
                        is_announcement ? DatagramType::kAnnouncement : DatagramType::kStatus});
    if (is_announcement) {
      write_announcement(writer, state_.announcement);
      return true;
    }
    link.sent_status = build_status(link);
    link.status_deadline = kNoDeadline;
    link.last_status_time = now;
    write_status(writer, link.sent_status);
    return true;
  }
  return poll_sample(writable_links, datagram);
}

bool ControlSender::poll_sample(const LinkSet& writable_links, OutgoingDatagram& datagram) {
  if (state_.sample.bytes.empty()) return false;
  for (StreamLink& link : state_.links) {
    if (!link.is_sample_pending) continue;
    has_due_datagram_ = true;
    if (!writable_links[link.link_id]) continue;
    link.is_sample_pending = false;
    begin_datagram(datagram, link.link_id, {state_.handle, 0, DatagramType::kSample});
    datagram.tail = state_.sample;
    return true;
  }
  return false;
}

}  // namespace blockrelay
