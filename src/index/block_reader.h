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
  /// Call at each maintenance interval. The cause of a failed read may be transient, and no peer
  /// may have the block, so this reads the reported blocks again at growing intervals and clears
  /// the damage of an intact one. A block for which is_being_replaced is true stays damaged.
  void recheck_damaged_blocks(const std::function<bool(const BlockId&)>& is_being_replaced);

  void read_chunk_roots(const BlockId& block_id, Callback<std::vector<Hash>> callback);
  void read_chunk(const BlockId& block_id, std::size_t chunk_index, Callback<Bytes> callback);
  void read_header(const BlockId& block_id, Callback<std::optional<SignedHeader>> callback);
  void read_block(const SignedHeader& header, Callback<BlockPtr> callback);

 private:
  struct Recheck {
    BlockId block_id{};
    std::uint64_t interval_count = 0;
  };

  void schedule_recheck(const Recheck& recheck);
  /// read runs only if the block is stored.
  template <typename Value>
  void read_value(const BlockId& block_id, std::size_t byte_count,
                  std::function<Value(BlockStore&)> read, Callback<Value> callback);

  BlockIndex& index_;
  StoreClient& store_;
  std::uint64_t interval_index_ = 0;
  /// The key is the interval_index_ at which the recheck is due.
  std::multimap<std::uint64_t, Recheck> rechecks_;
  bool is_rechecking_ = false;
};

/// Returns the height of a block whose availability is kStored. Blocks.
std::optional<std::uint64_t> find_stored_height(BlockStore& store, const BlockId& block_id);

}  // namespace blockrelay
