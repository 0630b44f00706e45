#include "stream/stream_table.h"

#include <algorithm>

namespace blockrelay {
namespace {

bool is_unsent(const StreamState& state) {
  const auto is_complete = [](const StreamLink& link) { return link.peer_status.is_complete; };
  return state.is_producer && !state.is_background && !state.links.empty() &&
         std::ranges::none_of(state.links, is_complete);
}

}  // namespace

StreamEntry& StreamTable::add_stream(std::unique_ptr<BlockStream> stream) {
  const Header& header = stream->get_state().announcement.signed_header.header;
  const PublicKey& key = header.producer_key;
  std::vector<Partition>& partitions = classes_[is_background_stream(header)].partitions;
  auto partition = std::ranges::find(partitions, key, &Partition::producer_key);
  if (partition == partitions.end()) partition = partitions.insert(partition, Partition{key});
  if (!stream->get_state().is_background) order_.add_stream(*stream);
  if (stream->get_state().segment) {
    const auto sequence = std::ranges::find_if(
        sequences_, [&](const SegmentSequence& other) { return other.is_same_list(*stream); });
    (sequence != sequences_.end() ? *sequence : sequences_.emplace_back(sequences_))
        .add_segment(stream->get_state().start_time, *stream);
  }
  return *partition->entries.emplace_back(&entries_.emplace_back(StreamEntry{std::move(stream)}));
}

void StreamTable::promote_entry(StreamEntry& entry) {
  if (!std::exchange(entry.is_promoted, true) && entry.stream->get_state().is_background)
    order_.add_stream(*entry.stream);
}

void StreamTable::remove_entry(const StreamEntry& entry) {
  last_run_stream_ = nullptr;
  order_.remove_stream(*entry.stream);
  for (SegmentSequence& sequence : sequences_) sequence.remove_segment(*entry.stream);
  sequences_.remove_if(std::mem_fn(&SegmentSequence::is_empty));
  for (PriorityClass& priority_class : classes_) {
    for (Partition& partition : priority_class.partitions) std::erase(partition.entries, &entry);
    std::erase_if(priority_class.partitions,
                  [](const Partition& partition) { return partition.entries.empty(); });
  }
  entries_.remove_if([address = &entry](const StreamEntry& other) { return &other == address; });
}

const StreamEntry* StreamTable::find_entry(const BlockId& block_id) const {
  for (const StreamEntry& entry : entries_) {
    if (entry.stream->get_state().announcement.signed_header.block_id == block_id) return &entry;
  }
  return nullptr;
}

BlockStream* StreamTable::find_stream(StreamHandle handle) const {
  for (const StreamEntry& entry : entries_) {
    if (entry.stream->get_state().handle == handle) return entry.stream.get();
  }
  return nullptr;
}

const StreamEntry* StreamTable::find_expired_entry(TimePoint now) const {
  const StreamEntry* entry = classes_[0].find_expired_entry(now);
  return entry != nullptr ? entry : classes_[1].find_expired_entry(now);
}

void StreamTable::update_order(TimePoint now) {
  order_.update_streams(now);
  for (SegmentSequence& sequence : sequences_) sequence.handle_timeout(now);
}

TimePoint StreamTable::get_next_deadline() const {
  TimePoint deadline = kNoDeadline;
  for (const SegmentSequence& sequence : sequences_)
    deadline = std::min(deadline, sequence.get_next_deadline());
  for (const StreamEntry& entry : entries_)
    deadline = std::min(deadline, entry.stream->get_next_deadline());
  return deadline;
}

bool StreamTable::poll_control(TimePoint now, const LinkSet& links, OutgoingDatagram& datagram) {
  const auto poll_partition = [&](const Partition& partition) {
    return std::ranges::any_of(partition.entries, [&](const StreamEntry* entry) {
      return entry->stream->poll_control(now, links, datagram);
    });
  };
  return std::ranges::any_of(classes_, [&](PriorityClass& priority_class) {
    return poll_in_turn(priority_class.partitions, priority_class.control_poll_index,
                        poll_partition);
  });
}

std::size_t StreamTable::poll_data(TimePoint now, DatagramClass datagram_class,
                                   const LinkSet& links, std::span<OutgoingDatagram> run) {
  std::size_t datagram_count = 0;
  last_run_stream_ = nullptr;
  const auto poll_flows = [&](BlockStream& stream, FlowClass flow_class) {
    datagram_count = stream.poll_data(now, flow_class, links, run);
    if (datagram_count == 0) return false;
    last_run_stream_ = &stream;
    last_run_link_id_ = run.front().link_id;
    return true;
  };
  for (const FlowClass flow_class : kFlowClasses) {
    const SegmentSequence* polled_sequence = nullptr;
    const auto poll_member = [&](BlockStream& stream) {
      if (!stream.get_state().segment) return poll_flows(stream, flow_class);
      SegmentSequence* sequence = stream.get_state().segment->sequence;
      if (std::exchange(polled_sequence, sequence) == sequence) return false;
      BlockStream* segment = sequence->select_segment(flow_class, links);
      return segment != nullptr && poll_flows(*segment, flow_class);
    };
    if (order_.poll_streams(poll_member)) return datagram_count;
  }
  const auto poll_entry = [&](StreamEntry& entry) {
    if (datagram_class == DatagramClass::kBlockData && entry.stream->get_state().is_background &&
        !entry.is_promoted) {
      return false;
    }
    return std::ranges::any_of(kFlowClasses, std::bind_front(poll_flows, std::ref(*entry.stream)));
  };
  const auto poll_partition = [&](Partition& partition) {
    return poll_in_turn(partition.entries, partition.poll_index, [&](StreamEntry* entry) {
      return !entry->stream->is_stale(now) && poll_entry(*entry);
    });
  };
  if (poll_in_turn(classes_[1].partitions, background_poll_index_, poll_partition))
    return datagram_count;
  // Oldest first, because a late peer delivers blocks in that order.
  for (StreamEntry& entry : entries_) {
    if (entry.stream->is_stale(now) && poll_entry(entry)) break;
  }
  return datagram_count;
}

const StreamEntry* StreamTable::PriorityClass::find_expired_entry(TimePoint now) const {
  // Each limit's total, and the oldest eligible stream of the producer with the highest usage.
  struct Usage {
    std::size_t total = 0, highest = 0;
    const StreamEntry* victim = nullptr;

    void add_partition(std::size_t usage, const StreamEntry* oldest) {
      total += usage;
      if (oldest == nullptr || usage <= highest) return;
      highest = usage;
      victim = oldest;
    }
  } counts, bytes;
  std::size_t unsent_count = 0, unsent_bytes = 0;
  const StreamEntry* oldest_unsent = nullptr;
  std::size_t max_bytes = kMaxRetainedBytes;
  for (const Partition& partition : partitions) {
    std::size_t retained_count = 0, retained_bytes = 0;
    const StreamEntry *oldest = nullptr, *oldest_idle = nullptr;
    for (const StreamEntry* entry : partition.entries) {
      if (!entry->finish_time) {
        max_bytes = kMaxRetainedBytes / 2;
        continue;
      }
      const Duration idle_time =
          now - std::max({*entry->finish_time, entry->stream->get_last_send_time(),
                          entry->stream->get_state().get_last_demand_time()});
      if (idle_time > kMaxRetention) return entry;
      if (is_unsent(entry->stream->get_state())) {
        ++unsent_count;
        unsent_bytes += entry->stream->get_retained_bytes();
        if (oldest_unsent == nullptr && idle_time > kMinRetention) oldest_unsent = entry;
        continue;
      }
      ++retained_count;
      retained_bytes += entry->stream->get_retained_bytes();
      if (oldest == nullptr) oldest = entry;
      if (oldest_idle == nullptr && idle_time > kMinRetention) oldest_idle = entry;
    }
    counts.add_partition(retained_count, oldest);
    bytes.add_partition(retained_bytes, oldest_idle);
  }
  if (counts.total > kMaxRetainedStreamCount) return counts.victim;
  if (bytes.total > max_bytes && bytes.victim != nullptr) return bytes.victim;
  return unsent_count > kMaxUnsentStreamCount || unsent_bytes > kMaxUnsentBytes ? oldest_unsent
                                                                                : nullptr;
}

}  // namespace blockrelay
