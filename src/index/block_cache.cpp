#include "index/block_cache.h"

namespace blockrelay {
namespace {

constexpr std::size_t kMinCachedCount = 2;
constexpr std::size_t kMaxCachedCount = 16;
constexpr std::size_t kMaxCachedBytes = 6 << 20;

}  // namespace

void BlockCache::add_block(const BlockPtr& block) {
  if (find_block(block->block_id)) return;
  blocks_.push_back(block);
  cached_bytes_ += block->header.get_list_bytes();
  while (blocks_.size() > kMaxCachedCount ||
         (blocks_.size() > kMinCachedCount && cached_bytes_ > kMaxCachedBytes)) {
    evict_block(blocks_.begin());
  }
}

void BlockCache::evict_grandparent(const Header& header) {
  const BlockPtr parent = find_block(header.parent_id);
  if (parent && parent->header.parent_id == blocks_.front()->block_id &&
      cached_bytes_ + header.get_list_bytes() > kMaxCachedBytes) {
    evict_block(blocks_.begin());
  }
}

void BlockCache::remove_block(const BlockId& block_id) {
  const auto block = std::ranges::find(blocks_, block_id, &Block::block_id);
  if (block != blocks_.end()) evict_block(block);
}

void BlockCache::evict_block(std::vector<BlockPtr>::iterator block) {
  cached_bytes_ -= (*block)->header.get_list_bytes();
  job_runner_.submit_job({JobKind::kServeChunks, 0,
                          [evicted = std::move(*block)]() mutable { evicted.reset(); },
                          [](TimePoint) {}});
  blocks_.erase(block);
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

}  // namespace blockrelay
