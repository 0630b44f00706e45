#include "engine/missing_blocks.h"

namespace blockrelay {

void MissingBlocks::add_holder(const SignedHeader& header, LinkId link_id) {
  MissingBlock*& block = blocks_by_id_[header.block_id];
  if (block == nullptr) block = &(blocks_[get_block_reference(header)] = {header});
  if (!block->holders[link_id]) block->stall_time.reset();
  block->holders.set(link_id);
  holder_ids_[get_link_index(link_id)] = link_id;
}

void MissingBlocks::remove_holder(const BlockId& block_id, LinkId link_id) {
  const auto entry = blocks_by_id_.find(block_id);
  if (entry == blocks_by_id_.end()) return;
  if (entry->second->holders.reset(link_id).none()) remove_block(block_id);
}

void MissingBlocks::remove_peer(LinkId link_id) {
  for (auto entry = blocks_by_id_.begin(); entry != blocks_by_id_.end();) {
    remove_holder((entry++)->first, link_id);
  }
}

void MissingBlocks::remove_block(const BlockId& block_id) {
  if (const auto entry = blocks_by_id_.extract(block_id)) {
    blocks_.erase(get_block_reference(entry.mapped()->header));
  }
}

void MissingBlocks::record_stall(TimePoint now, const BlockId& block_id) {
  const auto entry = blocks_by_id_.find(block_id);
  if (entry != blocks_by_id_.end()) entry->second->stall_time = now;
}

const MissingBlock* MissingBlocks::find_block(const BlockId& block_id) const {
  const auto entry = blocks_by_id_.find(block_id);
  return entry == blocks_by_id_.end() ? nullptr : entry->second;
}

std::uint64_t MissingBlocks::get_max_height() const {
  LinkSet stalled_links;
  for (const auto& [reference, block] : blocks_) {
    if (block.stall_time) stalled_links |= block.holders;
  }
  for (auto entry = blocks_.rbegin(); entry != blocks_.rend(); ++entry) {
    if ((entry->second.holders & ~stalled_links).any()) return entry->first.height;
  }
  return 0;
}

}  // namespace blockrelay
