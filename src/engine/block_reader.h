// Reads verified blocks from memory and from the store, and records damage.
#pragma once

#include "engine/block_cache.h"
#include "engine/save_pipeline.h"

namespace blockrelay {

/// A read that fails its check marks the block as damaged in the index, which makes the node fetch
/// it again. Each callback runs after its call has returned, with an empty value on failure.
class BlockReader {
 public:
  template <typename Value>
  using Callback = std::function<void(TimePoint now, Value value)>;

  BlockReader(BlockIndex& index, const BlockCache& cache, const SavePipeline& saves,
              StoreClient& store, Reporter& reporter)
      : index_(index), cache_(cache), saves_(saves), store_(store), reporter_(reporter) {}

  /// Returns a verified block that is in memory, whether saved or not, or null.
  BlockPtr find_cached_block(const BlockId& block_id) const;
  /// Returns true if the block is held and not known to be damaged.
  bool is_block_stored(const BlockId& block_id) const;
  void report_damaged_block(TimePoint now, const BlockId& block_id);

  /// The result omits the headers that could not be read.
  void read_headers(std::vector<BlockId> block_ids, Callback<std::vector<SignedHeader>> callback);
  void read_chunk_roots(const BlockId& block_id, Callback<std::vector<Hash>> callback);
  void read_chunk(const BlockId& block_id, std::size_t chunk_index, Callback<Bytes> callback);
  void read_block(const SignedHeader& header, Callback<BlockPtr> callback);

 private:
  template <typename Value>
  void read_value(std::optional<BlockId> block_id, std::size_t byte_count,
                  std::function<Value(BlockStore&)> read, Callback<Value> callback);

  BlockIndex& index_;
  const BlockCache& cache_;
  const SavePipeline& saves_;
  StoreClient& store_;
  Reporter& reporter_;
};

}  // namespace blockrelay
