// The schema of the SQLite index, and every update of it.
#pragma once

#include "storage/database.h"
#include "storage/index_types.h"

namespace blockrelay {

/// Each update is one durable transaction. Thread safety: one caller at a time.
class IndexWriter {
 public:
  /// Creates the index, or checks its format version, structure and chain.
  IndexWriter(const std::string& path, const char* vfs_name, const Hash& chain_id,
              std::uint64_t event_epoch);

  /// As BlockStore::append_events. Returns the list bytes of the unpruned blocks that it added.
  std::uint64_t append_events(std::span<const BlockEvent> events,
                              std::span<const SignedHeader> held_headers);
  void write_record(std::string_view name, ByteSpan value);

  // Pruning takes effect in raise_prune_height, which writes one page and therefore needs almost no
  // disk space. The caller then removes the files, and finally the rows.
  std::uint64_t read_prune_height();
  /// Returns the list bytes of the blocks that became pruned.
  std::uint64_t raise_prune_height(std::uint64_t below_height);
  /// Returns the pruned blocks that delete_pruned_rows has not processed.
  std::vector<BlockId> find_newly_pruned_blocks();
  /// Deletes the events and headers of pruned blocks.
  void delete_pruned_rows();

  /// Returns the list bytes of the unpruned blocks below below_height.
  std::uint64_t count_stored_bytes(std::uint64_t below_height = INT64_MAX);
  /// Throws StorageError if stored_chain_id, found in the data directory, is not this node's chain.
  void check_chain_id(const Hash& stored_chain_id) const;

 private:
  void check_existing_index();
  /// Returns false, and changes nothing, if the block already has an event of this kind.
  bool insert_block(const BlockEvent& event, const SignedHeader& header, std::uint64_t sequence);
  bool set_block_outcome(const BlockEvent& event, std::uint64_t sequence);

  const std::string path_;
  const Hash chain_id_;
  const std::uint64_t event_epoch_;
  Database database_;
};

}  // namespace blockrelay
