// A BlockStore in memory, with switches for failures.
#pragma once

#include <set>

#include "engine/block_store.h"

namespace blockrelay {

/// A copy is a backup.
class MemoryStore final : public BlockStore {
 public:
  enum class Failure { kNone, kWrite, kBeforeCommit, kAfterCommit };

  StoredState load_state() override { return state; }
  void write_block(const BlockPtr& block) override;
  void append_events(std::span<const BlockEvent> new_events,
                     std::span<const SignedHeader> held_headers) override;
  void prune_blocks(std::uint64_t below_height) override;
  void write_record(std::string_view name, ByteSpan value) override;
  SignedHeader read_header(const BlockId& block_id) override { return *blocks.at(block_id); }
  std::vector<Hash> read_chunk_roots(const BlockId& block_id) override;
  Bytes read_chunk(const BlockId& block_id, std::size_t chunk_index) override;
  BlockPtr read_block(const BlockId& block_id) override;

  Failure failure = Failure::kNone;
  StoredState state;
  /// Includes the events of pruned blocks.
  std::vector<BlockEvent> events;
  std::map<BlockId, BlockPtr> blocks;
  std::set<BlockId> damaged_ids;

 private:
  void throw_if_failing(Failure step) const;

  std::map<BlockId, std::size_t> block_indexes_;
};

}  // namespace blockrelay
