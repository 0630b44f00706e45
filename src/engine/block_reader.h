// Reads verified blocks from memory and from the store, and records damage.
#pragma once

#include "engine/block_cache.h"
#include "engine/save_pipeline.h"
#include "sync/sync_messages.h"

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
  /// Returns false if the block is known to be absent or damaged.
  bool may_have_block(const BlockId& block_id) const;
  /// Precondition: the store has an entry for the block.
  void report_damaged_block(TimePoint now, const BlockReference& block);

  /// The result has those of block_ids that have an entry in the store. A block that is committed
  /// during the lookup may be omitted, which can only cause a redundant download: the commit checks
  /// the store again.
  void find_stored_ids(std::vector<BlockId> block_ids,
                       Callback<std::optional<std::set<BlockId>>> callback);
  /// As BlockStore::read_log, up to the end of the index's held log.
  void read_log(const LogCursor& cursor, std::size_t max_entry_count,
                Callback<std::optional<LogPage>> callback);
  void read_headers(std::vector<BlockId> block_ids, Callback<HeadersMessage> callback);
  void read_chunk_roots(const BlockId& block_id, Callback<std::vector<Hash>> callback);
  void read_chunk(const BlockId& block_id, std::size_t chunk_index, Callback<Bytes> callback);
  void read_block(const SignedHeader& header, Callback<BlockPtr> callback);

 private:
  /// If block_id is set, read runs only if the block is held.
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
