// Reads stored blocks, and records damage.
#pragma once

#include "base/action_queue.h"
#include "index/block_index.h"
#include "index/store_client.h"

namespace blockrelay {

/// The index now lists the block as damaged, which makes the node fetch it again.
struct DetectedDamage {
  BlockId block_id{};
};

/// Each callback runs after its call has returned, with an empty value on failure.
class BlockReader : public ActionQueue<DetectedDamage> {
 public:
  template <typename Value>
  using Callback = std::function<void(TimePoint now, Value value)>;

  BlockReader(BlockIndex& index, StoreClient& store) : index_(index), store_(store) {}

  /// The store must have an entry for the block.
  void report_damaged_block(const BlockReference& block);

  void read_chunk_roots(const BlockId& block_id, Callback<std::vector<Hash>> callback);
  void read_chunk(const BlockId& block_id, std::size_t chunk_index, Callback<Bytes> callback);
  void read_header(const BlockId& block_id, Callback<std::optional<SignedHeader>> callback);
  void read_block(const SignedHeader& header, Callback<BlockPtr> callback);

 private:
  /// read runs only if the block is stored.
  template <typename Value>
  void read_value(const BlockId& block_id, std::size_t byte_count,
                  std::function<Value(BlockStore&)> read, Callback<Value> callback);

  BlockIndex& index_;
  StoreClient& store_;
};

/// Returns the height of a block whose availability is kStored. Blocks.
std::optional<std::uint64_t> find_stored_height(BlockStore& store, const BlockId& block_id);

}  // namespace blockrelay
