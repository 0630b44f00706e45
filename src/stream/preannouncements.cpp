#include "stream/preannouncements.h"

namespace blockrelay {
namespace {

/// The node may still be saving the block's parent.
constexpr std::uint64_t kMaxPreannouncedHeightLead = 2;
/// The manifest's nominal size, which only scales the offers' budget.
constexpr double kManifestBytesPerTransaction = 3.5;

bool is_same_turn(const BlockStream& stream, const Header& header) {
  const Header& other = stream.get_state().announcement.signed_header.header;
  return other.height == header.height && other.producer_key == header.producer_key;
}

}  // namespace

void Preannouncements::add_link(LinkId link_id) {
  if (transport_.get_link_statistics(link_id).wire_version >= kMinPreannouncementWireVersion)
    link_ids_.push_back(link_id);
}

void Preannouncements::remove_link(TimePoint now, LinkId link_id) {
  std::erase(link_ids_, link_id);
  for (Entry& entry : entries_) {
    entry.stream->remove_link(now, link_id);
    entry.peer_handles.erase(link_id);
  }
}

Preannouncements::Entry* Preannouncements::find_entry(const Header& header) {
  for (Entry& entry : entries_) {
    if (is_same_turn(*entry.stream, header)) return &entry;
  }
  return nullptr;
}

bool Preannouncements::can_add_entry(const Header& header) const {
  return entries_.size() < kMaxCount &&
         std::ranges::none_of(streams_.get_entries(), [&](const StreamEntry& entry) {
           const StreamState& state = entry.stream->get_state();
           return !state.is_background && is_same_turn(*entry.stream, header);
         });
}

Preannouncements::Entry& Preannouncements::add_entry(TimePoint now,
                                                     const Announcement& announcement,
                                                     Duration latency, SymbolSink* sink) {
  std::unique_ptr<BlockStream> stream = create_stream_(now, announcement, latency, sink);
  // No symbol is due, so no parent or root times out.
  stream->set_precedence({.turn_time = now + kLifetime});
  for (const LinkId link_id : link_ids_)
    stream->add_link(now, link_id, trees_.get_link_without_trees(link_id));
  return entries_.emplace_back(Entry{std::move(stream)});
}

void Preannouncements::start_producer(TimePoint now, const SignedHeader& header,
                                      const SigningKey& stream_key) {
  if (find_entry(header.header) != nullptr || !can_add_entry(header.header)) return;
  const StreamLayout layout{
      static_cast<std::uint32_t>(kManifestBytesPerTransaction * header.header.transaction_count)};
  Announcement announcement{header, layout, to_kilobytes_per_second(transport_.get_uplink_rate())};
  announcement.code = AnnouncedCode::kPreannouncement;
  sign_announcement(announcement, stream_key);
  add_entry(now, announcement, 0ms, /*sink=*/nullptr);
}

void Preannouncements::handle_announcement(TimePoint now, LinkId link_id, DatagramTag tag,
                                           const Announcement& announcement) {
  const Header& header = announcement.signed_header.header;
  Entry* entry = find_entry(header);
  if (entry == nullptr) {
    if (!context_ || !can_add_entry(header) ||
        header.height - context_->get_tip_height() - 1 >= kMaxPreannouncedHeightLead ||
        !context_->is_producer(header.producer_key, header.height) ||
        compute_geometry(announcement).stripe_count < kMaxStripeCount) {
      return;
    }
    if (!verify_header_signature(announcement.signed_header) ||
        !verify_announcement(announcement)) {
      throw InputError("preannouncement of producer_key=" + to_hex(header.producer_key) +
                       " has an invalid signature");
    }
    const Duration latency = AnnouncementIndex::decode_index(tag.index).latency +
                             transport_.get_link_statistics(link_id).min_rtt / 2;
    entry = &add_entry(now, announcement, latency, &sink_);
  }
  // The statuses for another preannouncement of a faulty producer could exceed this geometry.
  if (entry->stream->get_state().stream_id == compute_stream_id(announcement))
    entry->peer_handles[link_id] = tag.handle;
}

bool Preannouncements::handle_status(TimePoint now, LinkId link_id,
                                     const StreamDatagram& datagram) {
  for (Entry& entry : entries_) {
    const auto peer = entry.peer_handles.find(link_id);
    if (peer == entry.peer_handles.end() || peer->second != datagram.tag.handle) continue;
    if (!entry.successor) {
      std::ignore = entry.stream->handle_datagrams(now, link_id, {&datagram, 1});
    } else if (BlockStream* successor = streams_.find_stream(*entry.successor)) {
      WireReader reader(datagram.payload);
      successor->inherit_status(now, link_id,
                                read_status(reader, entry.stream->get_state().geometry));
    }
    return true;
  }
  return false;
}

void Preannouncements::handle_loss(LinkId link_id, DatagramTag tag) {
  for (Entry& entry : entries_) {
    if (entry.stream->get_state().handle == tag.handle) entry.stream->handle_loss(link_id, tag);
  }
}

void Preannouncements::transfer_routes(TimePoint now, BlockStream& stream) {
  StreamState& state = stream.get_state();
  Entry* entry = find_entry(state.announcement.signed_header.header);
  if (entry == nullptr || entry->successor || state.is_background) return;
  entry->successor = state.handle;
  const StreamState& previous = entry->stream->get_state();
  if (state.segment || state.announcement.uses_precomputed_trees ||
      state.geometry.stripe_count < kMaxStripeCount || state.is_producer != previous.is_producer) {
    return entry->peer_handles.clear();
  }
  for (StreamLink& link : state.links) {
    const auto previous_link =
        std::ranges::find(previous.links, link.link_id, &StreamLink::link_id);
    if (previous_link == previous.links.end()) continue;
    link.offered = previous_link->offered;
    StreamStatus status = previous_link->peer_status;
    // Only the offers that came first keep the trees free of cycles.
    status.offered &= previous_link->parent_stripes;
    stream.inherit_status(now, link.link_id, status);
  }
  state.path_latencies = previous.path_latencies;
  state.offer_lead = now - previous.start_time;
}

bool Preannouncements::poll_control(TimePoint now, const LinkSet& writable_links,
                                    OutgoingDatagram& datagram) {
  return std::ranges::any_of(entries_, [&](Entry& entry) {
    return !entry.successor && entry.stream->poll_control(now, writable_links, datagram);
  });
}

void Preannouncements::handle_timeout(TimePoint now) {
  while (!entries_.empty() && now >= entries_.front().stream->get_state().start_time + kLifetime)
    entries_.pop_front();
  for (Entry& entry : entries_) {
    if (!entry.successor) entry.stream->handle_timeout(now);
  }
}

TimePoint Preannouncements::get_next_deadline() const {
  TimePoint deadline = kNoDeadline;
  for (const Entry& entry : entries_) {
    deadline = std::min({deadline, entry.stream->get_state().start_time + kLifetime,
                         entry.successor ? kNoDeadline : entry.stream->get_next_deadline()});
  }
  return deadline;
}

}  // namespace blockrelay
