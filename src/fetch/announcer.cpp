#include "fetch/announcer.h"

#include <numeric>

namespace blockrelay {
namespace {

/// Further interests of a peer are not remembered; it learns of those blocks once they are held.
constexpr std::size_t kMaxInterestCount = 1'024;

/// Announces the verified ones among chunk_indexes.
ChunkAnnouncement describe_assembly(const BlockAssembly& assembly,
                                    std::vector<std::uint32_t> chunk_indexes) {
  ChunkAnnouncement announcement{assembly.get_header().block_id, {}, has_pool_match(assembly)};
  auto& ranges = announcement.verified_ranges;
  std::ranges::sort(chunk_indexes);
  for (const std::uint32_t index : chunk_indexes) {
    if (!assembly.get_chunk_status(index).is_verified) continue;
    if (ranges.empty() || ranges.back().end < index) ranges.push_back({index, index});
    ranges.back().end = index + 1;
  }
  return announcement;
}

ChunkAnnouncement describe_block(const Block& block) {
  const auto chunk_count = static_cast<std::uint32_t>(block.body.chunk_roots.size());
  if (chunk_count == 0) return {block.block_id};
  return {block.block_id, {{0, chunk_count}}};
}

}  // namespace

void ChunkAnnouncer::handle_interest(LinkId link_id, const FetchInterest& message) {
  auto& interests = interests_[link_id];
  if (message.level < InterestLevel::kChunks) {
    interests.erase(message.block_id);
    return;
  }
  if (interests.contains(message.block_id)) return;

  Interest interest{.awaits_match = message.level == InterestLevel::kChunksAndMatch};
  if (const BlockPtr block = context_.blocks.find_cached_block(message.block_id)) {
    send_news(link_id, interest, describe_block(*block));
  } else if (const auto entry = context_.assemblies.find(message.block_id);
             entry != context_.assemblies.end()) {
    const BlockAssembly& assembly = *entry->second;
    std::vector<std::uint32_t> indexes(
        get_chunk_count(assembly.get_header().header.transaction_count));
    std::iota(indexes.begin(), indexes.end(), 0);
    send_news(link_id, interest, describe_assembly(assembly, std::move(indexes)));
  } else {
    send_announcement(link_id, {message.block_id});
  }
  if (interests.size() < kMaxInterestCount) interests.emplace(message.block_id, interest);
}

void ChunkAnnouncer::handle_assembly_update(const BlockAssembly& assembly,
                                            const AssemblyUpdate& update) {
  std::optional<ChunkAnnouncement> announcement;
  for (auto& [link_id, interests] : interests_) {
    const auto entry = interests.find(assembly.get_header().block_id);
    if (entry == interests.end()) continue;
    if (!announcement) announcement = describe_assembly(assembly, update.changed_chunks);
    send_news(link_id, entry->second, *announcement);
  }
}

void ChunkAnnouncer::announce_block(const BlockId& block_id) {
  const BlockPtr block = context_.blocks.find_cached_block(block_id);
  if (!block) return;
  for (auto& [link_id, interests] : interests_) {
    if (const auto entry = interests.find(block_id); entry != interests.end())
      send_news(link_id, entry->second, describe_block(*block));
  }
}

void ChunkAnnouncer::send_news(LinkId link_id, Interest& interest, ChunkAnnouncement announcement) {
  announcement.has_pool_match =
      announcement.has_pool_match && std::exchange(interest.awaits_match, false);
  if (!announcement.requests_header()) send_announcement(link_id, announcement);
}

void ChunkAnnouncer::send_announcement(LinkId link_id, const ChunkAnnouncement& announcement) {
  if (context_.transport.get_queued_bytes(link_id, Channel::kControl) > kMaxMessageBytes) return;
  context_.transport.send_message(link_id, Channel::kControl,
                                  serialize_fetch_message(announcement));
}

}  // namespace blockrelay
