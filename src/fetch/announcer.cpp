#include "fetch/announcer.h"

#include <numeric>

namespace blockrelay {
namespace {

/// Further interests of a peer are not remembered; it learns of those blocks once they are held.
constexpr std::size_t kMaxInterestCount = 1'024;

/// Announces the verified ones among chunk_indexes.
ChunkAnnouncement describe_assembly(const BlockAssembly& assembly,
                                    std::vector<std::uint32_t> chunk_indexes) {
  ChunkAnnouncement announcement{assembly.get_header().block_id,
                                 assembly.get_statistics().matched_time.has_value()};
  auto& ranges = announcement.verified_ranges;
  std::ranges::sort(chunk_indexes);
  for (const std::uint32_t index : chunk_indexes) {
    if (!assembly.get_chunk_status(index).is_verified) continue;
    if (ranges.empty() || ranges.back().end < index) ranges.push_back({index, index});
    ranges.back().end = index + 1;
  }
  return announcement;
}

}  // namespace

void ChunkAnnouncer::handle_interest(LinkId link_id, const FetchInterest& message) {
  auto& interests = interests_[link_id];
  const auto previous = interests.find(message.block_id);
  if (message.level == InterestLevel::kNone) {
    interests.erase(message.block_id);
    return;
  }
  if (previous != interests.end() && previous->second.level >= message.level) return;

  Interest interest{message.level};
  if (const BlockPtr block = host_.find_cached_block(message.block_id)) {
    const auto chunk_count = static_cast<std::uint32_t>(block->body.chunk_roots.size());
    if (chunk_count > 0)
      send_announcement(link_id, interest, {block->block_id, true, {{0, chunk_count}}});
  } else if (const auto entry = assemblies_.find(message.block_id); entry != assemblies_.end()) {
    const BlockAssembly& assembly = *entry->second;
    std::vector<std::uint32_t> indexes(
        get_chunk_count(assembly.get_header().header.transaction_count));
    std::iota(indexes.begin(), indexes.end(), 0);
    send_announcement(link_id, interest, describe_assembly(assembly, std::move(indexes)));
  } else if (message.level == InterestLevel::kChunks) {
    enqueue_announcement(link_id, {message.block_id});
  }
  if (previous != interests.end() || interests.size() < kMaxInterestCount) {
    interests[message.block_id] = interest;
  }
}

void ChunkAnnouncer::handle_assembly_update(const BlockAssembly& assembly,
                                            const AssemblyUpdate& update) {
  std::optional<ChunkAnnouncement> announcement;
  for (auto& [link_id, interests] : interests_) {
    const auto entry = interests.find(assembly.get_header().block_id);
    if (entry == interests.end()) continue;
    if (!announcement) announcement = describe_assembly(assembly, update.changed_chunks);
    send_announcement(link_id, entry->second, *announcement);
  }
}

void ChunkAnnouncer::send_announcement(LinkId link_id, Interest& interest,
                                       ChunkAnnouncement announcement) {
  if (interest.level < InterestLevel::kChunks) announcement.verified_ranges.clear();
  announcement.has_matched_pool &= !interest.has_announced_match;
  if (announcement.verified_ranges.empty() && !announcement.has_matched_pool) return;
  if (enqueue_announcement(link_id, announcement)) {
    interest.has_announced_match |= announcement.has_matched_pool;
  }
}

bool ChunkAnnouncer::enqueue_announcement(LinkId link_id, const ChunkAnnouncement& announcement) {
  if (transport_.get_queued_bytes(link_id, Channel::kControl) > kMaxMessageBytes) return false;
  transport_.send_message(link_id, Channel::kControl, serialize_fetch_message(announcement));
  return true;
}

}  // namespace blockrelay
