// The one copy of each block that all modelled nodes share.
#pragma once

#include <map>

#include "block/block.h"
#include "testnet/scenario/workload.h"

namespace blockrelay::testnet {

struct CatalogEntry {
  BlockPtr block;
  WorkloadBlockPtr workload_block;
  /// References block.
  std::vector<ByteSpan> transactions;
  Hash list_sha256{};
  /// The result of get_equal_length_probability.
  double equal_length_probability = 0;
  /// A cache: which transactions a segment with this first ID, last ID and size contains.
  mutable std::map<std::tuple<Hash, Hash, std::size_t>, std::vector<bool>> segment_overlaps;
  /// A framed payload, whose prefixes stand for the block's transfers in the baseline protocols.
  /// Created on first use.
  SharedBytes filler_payload;
};

/// The producer adds each block before it publishes it.
using BlockCatalog = std::map<BlockId, CatalogEntry>;

}  // namespace blockrelay::testnet
