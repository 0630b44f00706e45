// The values that the engine keeps through BlockStore::write_record, and the state at startup.
#pragma once

#include "index/block_index.h"

namespace blockrelay {

constexpr std::string_view kProducersRecord = "producers";
constexpr std::string_view kCursorsRecord = "peer_cursors";
constexpr std::string_view kHeaderCursorsRecord = "peer_header_cursors";
constexpr std::string_view kAddressBookRecord = "address_book";
/// The checkpoint in a store from before BlockStore::set_checkpoint.
constexpr std::string_view kCheckpointRecord = "checkpoint";
/// The latest former checkpoint above which a block was delivered.
constexpr std::string_view kConfirmedCheckpointRecord = "confirmed_checkpoint";
/// The result of GrowthLimiter::poll_record.
constexpr std::string_view kGrowthLevelsRecord = "growth_levels";
/// The SHA-256 of the latest file `producer-limits` that an index of version 0.5.0 knew.
constexpr std::string_view kLimitsDigestRecord = "producer_limits_digest";
/// The number of undone prunes and rejections.
constexpr std::string_view kUndoCountRecord = "undo_count";

/// Returns an empty span if the record is absent.
ByteSpan get_record(const StoredState& state, std::string_view name);

Bytes serialize_checkpoint(const BlockReference& checkpoint);
/// An empty record means chain_id at height 0. Throws InputError.
BlockReference parse_checkpoint_record(ByteSpan record, const Hash& chain_id);
/// Returns HEIGHT:ID.
std::string format_checkpoint(const BlockReference& checkpoint);

/// Sets the store's checkpoint, and returns the state for a BlockIndex. It is
/// configured_checkpoint, or else the saved checkpoint. A saved checkpoint above which nothing is
/// delivered is unconfirmed: any checkpoint can replace it, and without one it is removed if a held
/// block contradicts it. Throws InputError if checkpoint contradicts its index entry, or replaces a
/// confirmed checkpoint without raising it, which would deliver blocks after their descendants.
StoredState load_index_state(BlockStore& store, const Hash& chain_id,
                             const std::optional<BlockReference>& configured_checkpoint,
                             std::size_t max_event_count);

}  // namespace blockrelay
