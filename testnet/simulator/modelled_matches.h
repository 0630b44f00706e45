// What a modelled node's match of a block finds beyond its own pool, and what it gets wrong.
#pragma once

#include "compact/short_id.h"
#include "testnet/simulator/block_catalog.h"

namespace blockrelay::testnet {

/// Removes from missing_indexes the transactions of entry that a competing block or a draft part of
/// known_transactions contains. Segments without data stand for the modelled pool, and are ignored.
void remove_reused_transactions(const CatalogEntry& entry, const PoolSnapshot& known_transactions,
                                std::vector<std::uint32_t>& missing_indexes);

/// Returns the probability that some other pool entry has a transaction's short ID and length.
double compute_collision_probability(const CatalogEntry& entry, const ShortIdFormat& format,
                                     std::size_t pool_entry_count);

/// Returns a seed that differs between blocks, and between nodes with different misses.
std::uint64_t derive_match_seed(const CatalogEntry& entry,
                                std::span<const std::uint32_t> missing_indexes);

/// Draws whether a missing transaction collides and passes any check value, so that only the
/// block's root reveals the false match.
bool draw_false_match(const CatalogEntry& entry, const ShortIdFormat& format,
                      std::size_t pool_entry_count, std::span<const std::uint32_t> missing_indexes);

}  // namespace blockrelay::testnet
