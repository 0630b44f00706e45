// A Reconstructor that counts erasures instead of decoding.
#pragma once

#include "compact/reconstructor.h"
#include "testnet/simulator/block_catalog.h"

namespace blockrelay::testnet {

/// Returns, in ascending order, the transactions of a block that a node's pool lacks.
using GetMissingIndexes = std::function<std::vector<std::uint32_t>()>;

/// Requires as many symbols as the real one, but reads none and completes with entry.block. It
/// compares fetched transactions with that block, and discards a reply that differs. Short IDs
/// collide only in a manifest. entry must outlive the result.
std::unique_ptr<Reconstructor> create_modelled_reconstructor(const CatalogEntry& entry,
                                                             GetMissingIndexes get_missing_indexes);

}  // namespace blockrelay::testnet
