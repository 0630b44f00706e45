#include "storage/row_records.h"

#include <set>

#include <fmt/format.h>
#include <sqlite3.h>

#include "base/wire.h"

namespace blockrelay {
namespace {

/// Its rowid is its first column, or it has only one row.
struct LoggedTable {
  LoggedTable(std::string_view table_name, int count)
      : name(table_name),
        column_count(count),
        select_sql(fmt::format("SELECT *, rowid FROM {} WHERE rowid >= ? ORDER BY rowid", name)),
        delete_sql(fmt::format("DELETE FROM {} WHERE rowid = ?", name)),
        insert_sql(fmt::format("INSERT INTO {} VALUES ({})", name,
                               fmt::join(std::string(column_count, '?'), ","))) {}

  std::string_view name;
  int column_count;
  std::string select_sql;
  std::string delete_sql;
  std::string insert_sql;
};

/// The order is part of the format.
const std::vector<LoggedTable>& get_logged_tables() {
  static const std::vector<LoggedTable> tables{{"chain", 1},     {"pruning", 1}, {"totals", 9},
                                               {"decisions", 7}, {"records", 3}, {"epochs", 2},
                                               {"headers", 7},   {"blocks", 8},  {"marks", 2},
                                               {"events", 3},    {"held_log", 3}};
  return tables;
}

/// row is null for a deleted row.
void append_row(const RowPosition& position, const Query* row, Bytes& output) {
  WireWriter writer(output);
  writer.write_integer<std::uint8_t>(position.table_index);
  writer.write_varint(position.rowid);
  writer.write_integer<std::uint8_t>(row != nullptr);
  const int column_count = row ? get_logged_tables()[position.table_index].column_count : 0;
  for (int column = 0; column < column_count; ++column) {
    const int type = row->get_type(column);
    writer.write_integer<std::uint8_t>(type);
    if (type == SQLITE_INTEGER) {
      writer.write_varint(row->get_integer(column));
    } else if (type != SQLITE_NULL) {
      writer.write_varint(row->get_bytes(column).size());
      writer.write_bytes(row->get_bytes(column));
    }
  }
}

void bind_column(WireReader& reader, Query& insertion, int index) {
  const int type = reader.read_integer<std::uint8_t>("column_type");
  if (type == SQLITE_NULL) return insertion.bind_null(index);
  const std::uint64_t value = reader.read_varint("column_value");
  if (type == SQLITE_INTEGER) return insertion.bind_parameter(index, value);
  check_range("column_type", type, SQLITE_TEXT, SQLITE_BLOB);
  const ByteSpan bytes = reader.read_bytes("column_bytes", value);
  if (type == SQLITE_BLOB) return insertion.bind_parameter(index, bytes);
  insertion.bind_parameter(index, std::string(bytes.begin(), bytes.end()));
}

}  // namespace

Bytes record_changed_rows(Database& database, const std::function<void()>& body) {
  const std::vector<LoggedTable>& tables = get_logged_tables();
  std::set<std::pair<std::size_t, std::uint64_t>> keys;
  database.observe_changes(body, [&](std::string_view name, std::uint64_t rowid) {
    keys.emplace(std::ranges::find(tables, name, &LoggedTable::name) - tables.begin(), rowid);
  });
  Bytes rows;
  for (const auto& [table_index, rowid] : keys) {
    const LoggedTable& table = tables.at(table_index);
    Query row = database.start_query(table.select_sql.c_str(), rowid);
    const bool is_present = row.read_row() && row.get_integer(table.column_count) == rowid;
    append_row({table_index, rowid}, is_present ? &row : nullptr, rows);
  }
  return rows;
}

bool append_table_rows(Database& database, RowPosition& position, std::size_t max_bytes,
                       Bytes& output) {
  const std::size_t end = output.size() + max_bytes;
  for (; position.table_index < get_logged_tables().size(); position = {position.table_index + 1}) {
    const LoggedTable& table = get_logged_tables()[position.table_index];
    for (Query row = database.start_query(table.select_sql.c_str(), position.rowid);
         row.read_row();) {
      position.rowid = row.get_integer(table.column_count);
      if (output.size() >= end) return true;
      append_row(position, &row, output);
    }
  }
  return false;
}

void apply_rows(Database& database, ByteSpan rows) {
  for (WireReader reader(rows); !reader.is_empty();) {
    const LoggedTable& table =
        get_logged_tables()[reader.read_varint("table_index", get_logged_tables().size() - 1)];
    database.run_update(table.delete_sql.c_str(), reader.read_varint("rowid", INT64_MAX));
    if (reader.read_varint("is_present", 1) == 0) continue;
    Query insertion = database.start_query(table.insert_sql.c_str());
    for (int index = 1; index <= table.column_count; ++index) bind_column(reader, insertion, index);
    insertion.read_row();
  }
}

}  // namespace blockrelay
