// Index tables in standard containers.
#pragma once

#include "index/index_tables.h"

namespace blockrelay {

/// Queries by height scan all rows. Thread safety: one caller at a time.
class MemoryTables : public IndexTables {
 public:
  std::optional<BlockRow> find_row(const BlockId& block_id) override {
    return inspect_row(block_id);
  }
  std::vector<BlockRow> find_children(const BlockId& parent_id) override;
  void visit_rows_downwards(std::uint64_t max_height, const RowVisitor& visitor) override;
  std::vector<BlockRow> find_garbage(std::uint64_t prune_height, std::size_t max_count) override;
  void insert_header(const SignedHeader& header, LogCursor& log_end) override;
  void insert_row(const BlockRow& row, const SignedHeader& header) override;
  void update_row(const BlockRow& previous_row, const BlockRow& row) override;
  void restore_header(const BlockRow&, const SignedHeader&) override {}
  void insert_event(std::uint64_t sequence, BlockState type, const BlockRow& row) override;
  void append_log_entry(const BlockRow& row, LogCursor& log_end) override;

  /// Includes the events of pruned blocks.
  std::vector<BlockEvent> events;

 protected:
  std::optional<BlockRow> inspect_row(const BlockId& block_id) const;
  const BlockRow& get_row(const BlockId& block_id) const {
    return rows_[row_indexes_.at(block_id)];
  }

  /// In the order of held_sequence.
  std::vector<BlockRow> rows_;
  std::map<BlockId, std::size_t> row_indexes_;
  std::multimap<BlockId, std::size_t> child_indexes_;
  /// The rows that have had no kHeld event.
  std::map<BlockId, BlockRow> unheld_rows_;
  /// In the order of the header log, whose positions are in header_cursors_ as in cursors_.
  std::vector<SignedHeader> headers_;
  std::vector<LogCursor> header_cursors_{LogCursor()};
  std::map<BlockId, std::size_t> header_indexes_;
  std::vector<BlockId> held_log_;
  /// cursors_[n] follows the first n entries of held_log_.
  std::vector<LogCursor> cursors_{LogCursor()};
};

}  // namespace blockrelay
