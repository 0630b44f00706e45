// Lets a caller on another thread read the index entries that an engine call lacks.
#pragma once

#include "index/block_store.h"

namespace blockrelay {

/// The results of BlockStore::find_entry, by block ID.
using IndexLookups = std::map<BlockId, std::optional<StoredBlock>>;

/// The call has changed nothing, and must be repeated with block_id in its IndexLookups.
class LookupRequired : public InputError {
 public:
  explicit LookupRequired(const BlockId& required_id)
      : InputError("block_id=" + to_hex(required_id) + " requires an index lookup"),
        block_id(required_id) {}

  BlockId block_id;
};

/// Returns call(lookups), after adding each lookup that it requires. Blocks, so it must not run on
/// the event loop thread.
auto call_with_lookups(BlockStore& store, const auto& call) {
  IndexLookups lookups;
  while (true) {
    try {
      return call(lookups);
    } catch (const LookupRequired& required) {
      lookups[required.block_id] = store.find_entry(required.block_id);
    }
  }
}

}  // namespace blockrelay
