// The contents of the commit log's frames: rows of the index, each of which replaces the row with
// its key. Replaying them therefore depends on no rule, and repeating them changes nothing.
//
// A record is `u8 table_index || varint rowid || u8 is_present`, and the columns if the row is
// present. A column is SQLite's u8 type code, then a varint integer, or a varint size and bytes.
#pragma once

#include "storage/database.h"

namespace blockrelay {

/// Runs body, and returns the rows that it has inserted, updated or deleted. SQLite does not report
/// a DELETE without WHERE.
Bytes record_changed_rows(Database& database, const std::function<void()>& body);

/// The next row of a snapshot.
struct RowPosition {
  std::size_t table_index = 0;
  std::uint64_t rowid = 0;
};

/// Appends about max_bytes of rows to output, and advances position. Returns false at the end.
bool append_table_rows(Database& database, RowPosition& position, std::size_t max_bytes,
                       Bytes& output);

/// Throws InputError if rows is malformed.
void apply_rows(Database& database, ByteSpan rows);

}  // namespace blockrelay
