#include "engine/delivery_order.h"

namespace blockrelay {

std::vector<BlockEvent> plan_events(const BlockIndex& index,
                                    std::span<const SignedHeader> saved_headers,
                                    std::set<BlockId> parent_ids) {
  std::vector<BlockEvent> events;
  std::multimap<BlockId, BlockReference> saved_children;
  for (const auto& [header, block_id, signature] : saved_headers) {
    events.push_back({BlockState::kHeld, block_id, header.parent_id, header.height});
    saved_children.emplace(header.parent_id, BlockReference{header.height, block_id});
    parent_ids.insert(header.parent_id);
  }

  std::vector<BlockReference> delivered_blocks;
  for (const BlockId& parent_id : parent_ids) {
    if (const auto height = index.find_delivered_height(parent_id)) {
      delivered_blocks.push_back({*height, parent_id});
    }
  }
  // Breadth-first search, during which delivered_blocks grows.
  for (std::size_t parent_index = 0; parent_index < delivered_blocks.size(); ++parent_index) {
    const BlockReference parent = delivered_blocks[parent_index];
    const auto resolve_child = [&](const BlockReference& child) {
      const bool is_valid = child.height == parent.height + 1;
      events.push_back({is_valid ? BlockState::kDelivered : BlockState::kInvalid, child.block_id,
                        parent.block_id, child.height});
      if (is_valid) delivered_blocks.push_back(child);
    };
    for (const BlockId& block_id : index.get_waiting_children(parent.block_id)) {
      resolve_child({index.find_block(block_id)->height, block_id});
    }
    for (auto [entry, end] = saved_children.equal_range(parent.block_id); entry != end; ++entry) {
      resolve_child(entry->second);
    }
  }
  return events;
}

}  // namespace blockrelay
