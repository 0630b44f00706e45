// Every update of the SQLite index.
#pragma once

#include "storage/database.h"
#include "storage/index_types.h"

namespace blockrelay {

/// Each update is one durable transaction. Thread safety: one caller at a time.
class IndexWriter {
 public:
  /// Creates the index, or checks its format version, structure and chain, and upgrades it.
  IndexWriter(const std::string& path, const char* vfs_name, const Hash& chain_id,
              std::uint64_t event_epoch);

  IndexTotals read_totals();
  /// As BlockStore::append_events. Returns the new totals.
  IndexTotals append_events(std::span<const BlockEvent> events,
                            std::span<const SignedHeader> held_headers);
  void write_record(std::string_view name, ByteSpan value);

  // Pruning takes effect in raise_prune_height, which writes two pages and therefore needs almost
  // no disk space. The caller then removes the files, and finally the rows.
  std::uint64_t read_prune_height();
  /// Returns the new totals.
  IndexTotals raise_prune_height(std::uint64_t below_height);
  /// Returns a batch of the pruned blocks that delete_pruned_rows has not processed.
  std::vector<BlockId> find_newly_pruned_blocks();
  /// Deletes the events and headers of that batch.
  void delete_pruned_rows();

  /// Throws StorageError if stored_chain_id, found in the data directory, is not this node's chain.
  void check_chain_id(const Hash& stored_chain_id) const;

 private:
  void check_existing_index();
  /// Each records the next event in the block's row and in totals, except for event_sequence. It
  /// returns false, and changes nothing, if the block already has an event of this kind.
  bool insert_block(const SignedHeader& header, bool is_unpruned, IndexTotals& totals);
  bool set_block_outcome(const BlockEvent& event, bool is_unpruned, IndexTotals& totals);

  const std::string path_;
  const Hash chain_id_;
  const std::uint64_t event_epoch_;
  Database database_;
};

}  // namespace blockrelay
