// How a decision waits for index entries outside the working set: it changes nothing, the entries
// are read on another thread, and the same call is repeated with them as its IndexLookups.
#pragma once

#include "index/block_store.h"

namespace blockrelay {

/// The results of BlockStore::find_entry, by block ID.
using IndexLookups = std::map<BlockId, std::optional<StoredBlock>>;

/// Tells a caller outside the engine to repeat its call with block_id in its IndexLookups.
class LookupRequired : public InputError {
 public:
  explicit LookupRequired(const BlockId& required_id)
      : InputError("block_id=" + to_hex(required_id) + " requires an index lookup"),
        block_id(required_id) {}

  BlockId block_id;
};

// These functions block, so they must not run on the event loop thread.

inline const std::optional<StoredBlock>& add_lookup(BlockStore& store, const BlockId& block_id,
                                                    IndexLookups& lookups) {
  return lookups[block_id] = store.find_entry(block_id);
}

/// Returns call(lookups), after adding each lookup that it requires.
auto call_with_lookups(BlockStore& store, const auto& call) {
  IndexLookups lookups;
  while (true) {
    try {
      return call(lookups);
    } catch (const LookupRequired& required) {
      add_lookup(store, required.block_id, lookups);
    }
  }
}

}  // namespace blockrelay
