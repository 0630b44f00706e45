// The conversion between the rows of the SQLite index and their C++ types.
#pragma once

#include "index/index_tables.h"
#include "storage/database.h"

namespace blockrelay {

/// The bits of marks.flags. Statements name them by their values.
enum BlockMark : std::uint8_t {
  kSideMark = 1,
  kRejectedMark = 2,
  /// The contents are deleted. Omitted for a block that has no header and is not rejected, so that
  /// a pruned main block needs no row.
  kDeletedMark = 4,
  kRejectionRootMark = 8,
};

constexpr int kHeaderColumn = 7;

BlockState get_block_state(const Query& query, int column);
// These convert the columns of the view block_rows.
BlockRow get_block_row(const Query& query);
SignedHeader get_signed_header(const Query& query, int header_column = kHeaderColumn);
std::vector<BlockRow> read_block_rows(Query query);

IndexTotals read_index_totals(Database& database);
/// An absent record is empty.
Bytes read_index_record(Database& database, std::string_view name);
void write_index_totals(Database& database, const IndexTotals& totals);

class SqliteTables final : public IndexTables {
 public:
  explicit SqliteTables(Database& database) : database_(database) {}

  std::optional<BlockRow> find_row(const BlockId& block_id) override;
  std::vector<BlockRow> find_children(const BlockId& parent_id) override;
  void visit_rows_downwards(std::uint64_t max_height, const RowVisitor& visitor) override;
  std::vector<BlockRow> find_garbage(std::uint64_t prune_height, std::size_t max_count) override;
  void insert_header(const SignedHeader& header, LogCursor& log_end) override;
  void insert_row(const BlockRow& row, const SignedHeader& header) override;
  void update_row(const BlockRow& previous_row, const BlockRow& row) override;
  void restore_header(const BlockRow& row, const SignedHeader& header) override;
  void insert_event(std::uint64_t sequence, BlockState type, const BlockRow& row) override;
  void append_log_entry(const BlockRow& row, LogCursor& log_end) override;

 private:
  void mark_header_held(const SignedHeader& header);

  Database& database_;
};

}  // namespace blockrelay
