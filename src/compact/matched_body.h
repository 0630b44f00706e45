// What a reconstructed body takes from the pool entries that its manifest has matched.
#pragma once

#include "compact/partial_block.h"

namespace blockrelay {

/// Returns the value of BlockBody::log_sequences.
UninitializedVector<std::uint64_t> load_log_sequences(const PartialBlock& partial_block);

/// Returns the segment that partial_block has verified, with a ScatteredList. That refers to the
/// pool if the pool has most of its bytes, and if the arenas that it then pins have at most
/// max_pinned_bytes. Otherwise it refers to the list of segment. address_memory is used if it has
/// one element for each transaction.
BlockPtr scatter_segment(const PartialBlock& partial_block, const BlockPtr& segment,
                         std::size_t max_pinned_bytes,
                         SharedArray<const std::uint8_t*> address_memory);

}  // namespace blockrelay
