// The choice of the parts to which a delta refers, and for which its receivers therefore wait.
#pragma once

#include <span>
#include <vector>

#include "base/clock.h"

namespace blockrelay {

struct SentPart {
  TimePoint start_time;
  std::size_t list_bytes = 0;
};

/// Returns for each part the bytes that are still in transit, if the parts share an uplink equally
/// and no pool has their transactions. The latency of a new part counts as further bytes. parts is
/// sorted by start_time, and uplink_rate is in bytes per second.
std::vector<std::size_t> estimate_pending_bytes(TimePoint now, std::span<const SentPart> parts,
                                                double uplink_rate);

struct PartUse {
  /// Parts of the same draft are adjacent, and in their order.
  std::size_t prefix_index = 0;
  std::size_t list_bytes = 0;
  /// The bytes of list_bytes that the block contains.
  std::size_t used_bytes = 0;
  /// See estimate_pending_bytes.
  std::size_t pending_bytes = 0;
};

/// Returns one flag per part. Each draft is selected up to its last part that the block uses. Parts
/// in transit are selected only if they arrive sooner than the block's own stream would.
/// other_pending_bytes covers this node's further parts, and other_producer_count the producers
/// that take turns with it.
std::vector<bool> select_parts(std::span<const PartUse> parts,
                               std::vector<std::size_t> other_pending_bytes,
                               std::size_t other_producer_count);

}  // namespace blockrelay
