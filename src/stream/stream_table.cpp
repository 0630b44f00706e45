#include "stream/stream_table.h"

#include <algorithm>

namespace blockrelay {

StreamEntry& StreamTable::add_stream(std::unique_ptr<BlockStream> stream) {
  const PublicKey key = stream->get_state().announcement.signed_header.header.producer_key;
  auto partition = std::ranges::find(partitions_, key, &Partition::producer_key);
  if (partition == partitions_.end()) partition = partitions_.insert(partition, Partition{key});
  return *partition->entries.emplace_back(&entries_.emplace_back(StreamEntry{std::move(stream)}));
}

void StreamTable::remove_entry(const StreamEntry& entry) {
  for (Partition& partition : partitions_) std::erase(partition.entries, &entry);
  std::erase_if(partitions_, [](const Partition& partition) { return partition.entries.empty(); });
  entries_.remove_if([address = &entry](const StreamEntry& other) { return &other == address; });
}

StreamEntry* StreamTable::find_entry(const BlockId& block_id) const {
  for (const Partition& partition : partitions_) {
    for (StreamEntry* entry : partition.entries) {
      if (entry->stream->get_state().announcement.signed_header.block_id == block_id) return entry;
    }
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
  for (const Partition& partition : partitions_) {
    std::size_t retained_count = 0, retained_bytes = 0;
    const StreamEntry *oldest = nullptr, *oldest_idle = nullptr;
    for (const StreamEntry* entry : partition.entries) {
      if (!entry->finish_time) continue;
      const Duration idle_time = now - std::max(*entry->finish_time, entry->last_send_time);
      if (idle_time > kMaxRetention) return entry;
      ++retained_count;
      retained_bytes += entry->stream->get_retained_bytes();
      if (oldest == nullptr) oldest = entry;
      if (oldest_idle == nullptr && idle_time > kMinRetention) oldest_idle = entry;
    }
    counts.add_partition(retained_count, oldest);
    bytes.add_partition(retained_bytes, oldest_idle);
  }
  if (counts.total > kMaxRetainedStreamCount) return counts.victim;
  return bytes.total > kMaxRetainedBytes ? bytes.victim : nullptr;
}

bool StreamTable::poll_datagram(TimePoint now, DatagramClass datagram_class,
                                const LinkSet& writable_links, OutgoingDatagram& datagram) {
  const auto poll_partition = [&](Partition& partition) {
    if (datagram_class == DatagramClass::kUrgent) {
      return std::ranges::any_of(partition.entries, [&](const StreamEntry* entry) {
        return entry->stream->poll_control(now, writable_links, datagram);
      });
    }
    for (std::size_t attempt = 0; attempt < partition.entries.size(); ++attempt) {
      if (++partition.poll_index >= partition.entries.size()) partition.poll_index = 0;
      StreamEntry& entry = *partition.entries[partition.poll_index];
      if (!entry.stream->poll_data(now, writable_links, datagram)) continue;
      entry.last_send_time = now;
      return true;
    }
    return false;
  };
  std::size_t& poll_index = poll_indexes_[static_cast<std::size_t>(datagram_class)];
  for (std::size_t attempt = 0; attempt < partitions_.size(); ++attempt) {
    if (++poll_index >= partitions_.size()) poll_index = 0;
    if (poll_partition(partitions_[poll_index])) return true;
  }
  return false;
}

}  // namespace blockrelay
