// The choice of the parts to which a delta refers, and for which its receivers therefore wait.
#pragma once

#include <span>
#include <vector>

namespace blockrelay {

struct PartUse {
  /// Parts of the same draft are adjacent, and in their order.
  std::size_t prefix_index = 0;
  std::size_t list_bytes = 0;
  /// The bytes of list_bytes that the block contains.
  std::size_t used_bytes = 0;
  /// The bytes of list_bytes that may still be in transit.
  std::size_t pending_bytes = 0;
};

/// Returns one flag per part. Each draft is selected up to its last part that the block uses. Parts
/// in transit are selected only if they arrive sooner than the block's own stream would.
/// other_stream_count counts the further background streams that share the links with them.
std::vector<bool> select_parts(std::span<const PartUse> parts, std::size_t other_stream_count);

}  // namespace blockrelay
