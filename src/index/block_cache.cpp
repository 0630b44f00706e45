#include "index/block_cache.h"

#include "block/list_segment.h"

namespace blockrelay {
namespace {

constexpr std::size_t kMinCachedCount = 2;
constexpr std::size_t kMaxCachedCount = 16;
constexpr std::size_t kMaxCachedBytes = 6 << 20;
/// Covers the ledger's read, and the competitors whose producers had not received the block.
constexpr Duration kScatteredBlockLifetime = 10s;

}  // namespace

void BlockCache::add_block(const BlockPtr& block) {
  if (find_block(block->block_id)) return;
  blocks_.push_back(block);
  cached_bytes_ += block->header.get_list_bytes();
  while (blocks_.size() > kMaxCachedCount ||
         (blocks_.size() > kMinCachedCount && cached_bytes_ > kMaxCachedBytes)) {
    release_in_job(take_block(blocks_.begin()));
  }
}

void BlockCache::evict_ancestor(const Header& header) {
  release_in_job(take_grandparent(header.parent_id, header.get_list_bytes()));
  if (header.get_list_bytes() > kMaxWholeListBytes) evict_large_blocks(header.height);
}

BlockPtr BlockCache::take_ancestor(const BlockId& parent_id) {
  BlockPtr grandparent = take_grandparent(parent_id, /*list_bytes=*/0);
  const auto parent = std::ranges::find(blocks_, parent_id, &Block::block_id);
  if (parent == blocks_.end() || !is_large_and_held(**parent)) return grandparent;
  release_in_job(std::move(grandparent));
  return take_block(parent);
}

void BlockCache::evict_large_blocks(std::uint64_t height) {
  for (std::size_t index = blocks_.size(); index-- > 0;) {
    if (blocks_[index]->header.height < height && is_large_and_held(*blocks_[index])) {
      release_in_job(take_block(blocks_.begin() + static_cast<std::ptrdiff_t>(index)));
    }
  }
}

void BlockCache::expire_scattered_blocks(TimePoint now) {
  for (std::size_t index = blocks_.size(); index-- > 0;) {
    const Block& block = *blocks_[index];
    if (!block.body.scattered_list || !index_.is_held(block.block_id)) continue;
    if (now >= expiry_times_.emplace(block.block_id, now + kScatteredBlockLifetime).first->second)
      release_in_job(take_block(blocks_.begin() + static_cast<std::ptrdiff_t>(index)));
  }
}

bool BlockCache::is_large_and_held(const Block& block) const {
  return block.header.get_list_bytes() > kMaxWholeListBytes && index_.is_held(block.block_id);
}

BlockPtr BlockCache::take_grandparent(const BlockId& parent_id, std::size_t list_bytes) {
  const BlockPtr parent = find_block(parent_id);
  if (!parent || parent->header.parent_id != blocks_.front()->block_id ||
      cached_bytes_ + list_bytes <= kMaxCachedBytes) {
    return nullptr;
  }
  return take_block(blocks_.begin());
}

void BlockCache::remove_block(const BlockId& block_id) {
  const auto block = std::ranges::find(blocks_, block_id, &Block::block_id);
  if (block != blocks_.end()) release_in_job(take_block(block));
}

BlockPtr BlockCache::take_block(std::vector<BlockPtr>::iterator position) {
  BlockPtr block = std::move(*position);
  blocks_.erase(position);
  expiry_times_.erase(block->block_id);
  cached_bytes_ -= block->header.get_list_bytes();
  return block;
}

void BlockCache::release_in_job(BlockPtr block) {
  if (!block) return;
  job_runner_.submit_job({JobKind::kServeChunks, 0,
                          [evicted = std::move(block)]() mutable { evicted.reset(); },
                          [](TimePoint) {}});
}

BlockPtr BlockCache::find_block(const BlockId& block_id) const {
  for (const BlockPtr& block : blocks_) {
    if (block->block_id == block_id) return block;
  }
  return nullptr;
}

void BlockCache::append_competitors(const Header& header, PoolSnapshot& snapshot) const {
  std::vector<BlockPtr> competitors = blocks_;
  for (BlockPtr ancestor = find_block(header.parent_id); ancestor;
       ancestor = find_block(ancestor->header.parent_id)) {
    std::erase(competitors, ancestor);
  }
  for (const BlockPtr& block : competitors) snapshot.push_back(make_block_segment(block));
}

void BlockCache::append_blocks(std::uint64_t min_height, PoolSnapshot& snapshot) const {
  for (const BlockPtr& block : blocks_) {
    if (block->header.height >= min_height) snapshot.push_back(make_block_segment(block));
  }
}

}  // namespace blockrelay
