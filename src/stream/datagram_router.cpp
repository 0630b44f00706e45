#include "stream/datagram_router.h"

#include <algorithm>

#include "base/best_effort.h"

namespace blockrelay {
namespace {

/// Per link: datagrams that await a late announcement or descriptor, and unsent refusals.
constexpr std::size_t kMaxDeferredCount = 256;
constexpr std::size_t kMaxRefusalCount = 64;
/// Trades how late a producer's key may be without a further round trip against the time for which
/// a node without that key withholds a stripe.
constexpr Duration kRefusalDelay = 200ms;
/// Over all links. 100 Mbit/s fill it in kRefusalDelay.
constexpr std::size_t kMaxSharedDeferredCount = 2'048;

}  // namespace

void DatagramRouter::add_link(LinkId link_id) { peers_.emplace(link_id); }

void DatagramRouter::remove_link(LinkId link_id) {
  peers_.erase(link_id);
  std::erase_if(refusals_, [&](const Refusal& refusal) { return refusal.link_id == link_id; });
}

BlockStream* DatagramRouter::find_stream(LinkId link_id, StreamHandle handle) const {
  for (const Binding& binding : peers_.at(link_id).bindings) {
    if (binding.handle == handle) return binding.stream;
  }
  return nullptr;
}

bool DatagramRouter::bind_handle(LinkId link_id, StreamHandle handle, BlockStream& stream) {
  std::vector<Binding>& bindings = peers_.at(link_id).bindings;
  if (std::ranges::count(bindings, &stream, &Binding::stream) > 0) return false;
  bindings.push_back({handle, &stream});
  std::erase_if(refusals_, [&](const Refusal& refusal) {
    return refusal.link_id == link_id && refusal.handle == handle;
  });
  return true;
}

void DatagramRouter::remove_stream(const BlockStream& stream) {
  for (const StreamLink& link : stream.get_state().links) {
    // A destructor may call this, even after a failed allocation has interrupted a link's removal.
    if (link.peer_status.is_complete || !peers_.contains(link.link_id)) continue;
    for (const Binding& binding : peers_.at(link.link_id).bindings) {
      if (binding.stream != &stream) continue;
      try_allocating([&] { queue_refusal(link.link_id, binding.handle); });
    }
  }
  peers_.visit_entries([&](LinkId, Peer& peer) {
    std::erase_if(peer.bindings, [&](const Binding& binding) { return binding.stream == &stream; });
  });
}

bool DatagramRouter::route_datagrams(TimePoint now, LinkId link_id, DatagramRun run) {
  const DatagramResult result = dispatch_datagrams(now, link_id, run);
  if (result.is_new_descriptor) retry_deferred_datagrams(now, link_id);
  for (unsigned mask = result.premature_mask; mask != 0; mask &= mask - 1) {
    const auto& [tag, payload] = run[std::countr_zero(mask)];
    make_room_for_datagram(link_id);
    peers_.at(link_id).deferred_datagrams.push_back(
        {now, tag, Bytes(payload.begin(), payload.end())});
  }
  return result.premature_mask == 0;
}

void DatagramRouter::make_room_for_datagram(LinkId link_id) {
  std::list<DeferredDatagram>& datagrams = peers_.at(link_id).deferred_datagrams;
  if (datagrams.size() < kMaxDeferredCount) return;
  std::size_t total_count = 0;
  peers_.visit_entries(
      [&](LinkId, const Peer& peer) { total_count += peer.deferred_datagrams.size(); });
  for (Refusal& refusal : refusals_) {
    if (refusal.link_id != link_id || !refusal.due_time) continue;
    if (total_count < kMaxSharedDeferredCount) return;
    refusal.due_time.reset();
  }
  datagrams.pop_front();
}

void DatagramRouter::retry_deferred_datagrams(TimePoint now, LinkId link_id) {
  peers_.at(link_id).deferred_datagrams.remove_if([&](const DeferredDatagram& datagram) {
    const std::uint64_t symbol_count = counters_.accepted_symbol_count;
    const DatagramResult result = dispatch_datagrams(
        now, link_id, std::array{StreamDatagram{datagram.tag, datagram.payload}});
    if (counters_.accepted_symbol_count > symbol_count) {
      counters_.deferral_delay.add_sample(now - datagram.arrival_time);
    }
    return result.premature_mask == 0;
  });
}

bool DatagramRouter::expire_deferred_datagrams(TimePoint min_arrival_time) {
  bool has_deferred_datagram = false;
  peers_.visit_entries([&](LinkId, Peer& peer) {
    peer.deferred_datagrams.remove_if(
        [&](const DeferredDatagram& datagram) { return datagram.arrival_time < min_arrival_time; });
    has_deferred_datagram |= !peer.deferred_datagrams.empty();
  });
  return has_deferred_datagram;
}

void DatagramRouter::add_refusal(const Refusal& refusal) {
  const std::size_t count = std::ranges::count(refusals_, refusal.link_id, &Refusal::link_id);
  if (count < kMaxRefusalCount) refusals_.push_back(refusal);
}

void DatagramRouter::postpone_refusal(TimePoint now, LinkId link_id, StreamHandle handle) {
  add_refusal({link_id, handle, now + kRefusalDelay});
}

void DatagramRouter::handle_timeout(TimePoint now) {
  for (Refusal& refusal : refusals_) {
    if (refusal.due_time <= now) refusal.due_time.reset();
  }
}

TimePoint DatagramRouter::get_next_deadline() const {
  TimePoint deadline = kNoDeadline;
  for (const Refusal& refusal : refusals_)
    deadline = std::min(deadline, refusal.due_time.value_or(kNoDeadline));
  return deadline;
}

bool DatagramRouter::poll_refusal(const LinkSet& writable_links, OutgoingDatagram& datagram) {
  const auto refusal = std::ranges::find_if(refusals_, [&](const Refusal& candidate) {
    return !candidate.due_time && writable_links[candidate.link_id];
  });
  if (refusal == refusals_.end()) return false;
  begin_datagram(datagram, refusal->link_id, {refusal->handle, 0, DatagramType::kRefusal});
  refusals_.erase(refusal);
  return true;
}

DatagramResult DatagramRouter::dispatch_datagrams(TimePoint now, LinkId link_id,
                                                  DatagramRun run) const {
  BlockStream* stream = find_stream(link_id, run.front().tag.handle);
  if (stream == nullptr)
    return {.premature_mask = static_cast<std::uint16_t>((1U << run.size()) - 1)};
  return stream->handle_datagrams(now, link_id, run);
}

}  // namespace blockrelay
