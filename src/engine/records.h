// The values that the engine keeps through BlockStore::write_record.
#pragma once

#include "engine/engine.h"

namespace blockrelay {

constexpr std::string_view kProducersRecord = "producers";
constexpr std::string_view kCursorsRecord = "peer_cursors";
constexpr std::string_view kAddressBookRecord = "address_book";
constexpr std::string_view kCheckpointRecord = "checkpoint";

/// Returns an empty span if the record is absent.
ByteSpan get_record(const StoredState& state, std::string_view name);

/// The saved set takes precedence over config.producers.
ProducerSet load_producers(const EngineConfig& config, const StoredState& state);

/// Returns the block that counts as delivered: config.checkpoint, or else the saved checkpoint, or
/// else the chain ID at height 0. Throws InputError if config.checkpoint replaces without raising a
/// saved checkpoint above which blocks were delivered: their ancestors would be delivered after
/// them.
BlockReference load_root(const EngineConfig& config, const StoredState& state);
/// Throws InputError if root is a new checkpoint that contradicts its index entry.
void check_root_entry(const BlockReference& root, const StoredBlock& entry,
                      const StoredState& state);
Bytes serialize_checkpoint(const BlockReference& checkpoint);

}  // namespace blockrelay
