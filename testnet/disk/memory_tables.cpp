#include "testnet/disk/memory_tables.h"

#include <algorithm>

#include "index/held_log.h"

namespace blockrelay {

std::optional<BlockRow> MemoryTables::inspect_row(const BlockId& block_id) const {
  if (unheld_rows_.contains(block_id)) return unheld_rows_.at(block_id);
  if (!row_indexes_.contains(block_id)) return std::nullopt;
  return get_row(block_id);
}

std::vector<BlockRow> MemoryTables::find_children(const BlockId& parent_id) {
  std::vector<BlockRow> children;
  for (auto [entry, end] = child_indexes_.equal_range(parent_id); entry != end; ++entry) {
    children.push_back(rows_[entry->second]);
  }
  for (const auto& [block_id, row] : unheld_rows_) {
    if (row.parent_id == parent_id) children.insert(children.begin(), row);
  }
  return children;
}

void MemoryTables::visit_rows_downwards(std::uint64_t max_height, const RowVisitor& visitor) {
  std::vector<BlockRow> rows(rows_.rbegin(), rows_.rend());
  std::ranges::stable_sort(rows, std::greater(), &BlockRow::height);
  for (const BlockRow& row : rows) {
    if (row.has_events && row.height <= max_height && !visitor(row)) return;
  }
}

std::vector<BlockRow> MemoryTables::find_garbage(std::uint64_t prune_height,
                                                 std::size_t max_count) {
  std::vector<BlockRow> rows;
  for (const BlockRow& row : rows_) {
    if (rows.size() == max_count) break;
    if ((row.height < prune_height && row.has_events) || (row.is_rejected && row.has_contents)) {
      rows.push_back(row);
    }
  }
  return rows;
}

void MemoryTables::insert_row(const BlockRow& row, const SignedHeader&) {
  unheld_rows_.erase(row.block_id);
  row_indexes_.emplace(row.block_id, rows_.size());
  child_indexes_.emplace(row.parent_id, rows_.size());
  rows_.push_back(row);
}

void MemoryTables::insert_header(const SignedHeader& header, LogCursor& log_end) {
  unheld_rows_[header.block_id] = {.block_id = header.block_id,
                                   .parent_id = header.header.parent_id,
                                   .height = header.header.height,
                                   .has_contents = false,
                                   .has_events = false};
  header_indexes_[header.block_id] = headers_.size();
  headers_.push_back(header);
  header_cursors_.push_back(log_end = advance_log_cursor(log_end, header.block_id));
}

void MemoryTables::update_row(const BlockRow&, const BlockRow& row) {
  (row.was_held() ? rows_[row_indexes_.at(row.block_id)] : unheld_rows_.at(row.block_id)) = row;
}

void MemoryTables::insert_event(std::uint64_t sequence, BlockState type, const BlockRow& row) {
  if (sequence > events.size()) events.push_back({type, row.block_id, row.parent_id, row.height});
}

void MemoryTables::append_log_entry(const BlockRow& row, LogCursor& log_end) {
  log_end = advance_log_cursor(log_end, row.block_id);
  held_log_.push_back(row.block_id);
  cursors_.push_back(log_end);
}

}  // namespace blockrelay
