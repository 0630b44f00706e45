#include "stream/datagram_router.h"

#include <algorithm>

#include "base/best_effort.h"

namespace blockrelay {
namespace {

/// Per link: datagrams that await a late announcement or descriptor, and unsent refusals.
constexpr std::size_t kMaxDeferredCount = 256;
constexpr std::size_t kMaxRefusalCount = 64;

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
  std::erase(refusals_, Refusal{link_id, handle});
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
    std::list<DeferredDatagram>& deferred_datagrams = peers_.at(link_id).deferred_datagrams;
    if (deferred_datagrams.size() == kMaxDeferredCount) deferred_datagrams.pop_front();
    deferred_datagrams.push_back({now, tag, Bytes(payload.begin(), payload.end())});
  }
  return result.premature_mask == 0;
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

void DatagramRouter::queue_refusal(LinkId link_id, StreamHandle handle) {
  const std::size_t refusal_count = std::ranges::count(refusals_, link_id, &Refusal::link_id);
  if (refusal_count < kMaxRefusalCount) refusals_.push_back({link_id, handle});
}

bool DatagramRouter::poll_refusal(const LinkSet& writable_links, OutgoingDatagram& datagram) {
  const auto refusal = std::ranges::find_if(
      refusals_, [&](const Refusal& candidate) { return writable_links[candidate.link_id]; });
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
