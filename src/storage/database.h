// An SQLite connection with cached statements. Every error is a StorageError.
#pragma once

#include <functional>
#include <unordered_map>

#include "index/block_store.h"

struct sqlite3;
struct sqlite3_io_methods;
struct sqlite3_stmt;

namespace blockrelay {

/// SQLite reports EIO as corruption too.
constexpr std::string_view kIndexRepairAdvice =
    "a transient read error has the same symptom, so check the disk and restart first; if it "
    "persists, move the index and its -wal file away to rebuild it";

class DamagedIndexError : public StorageError {
 public:
  using StorageError::StorageError;
};

/// SQLite's integers are signed, so a greater value would compare as negative.
constexpr std::uint64_t clamp_to_sql_integer(std::uint64_t value) {
  return std::min<std::uint64_t>(value, INT64_MAX);
}

/// One execution of a statement. A column's bytes are valid until the next read_row.
class Query {
 public:
  explicit Query(sqlite3_stmt* statement);

  void bind_parameter(int index, std::uint64_t value);
  void bind_parameter(int index, ByteSpan value);
  void bind_parameter(int index, std::string_view value);
  void bind_null(int index);

  /// Returns false after the last row.
  bool read_row();
  /// Returns SQLite's type code.
  int get_type(int column) const;
  std::uint64_t get_integer(int column) const;
  /// NULL reads as empty.
  ByteSpan get_bytes(int column) const;
  Hash get_hash(int column) const;

 private:
  std::unique_ptr<sqlite3_stmt, int (*)(sqlite3_stmt*)> statement_;
};

/// Thread safety: one caller at a time.
class Database {
 public:
  Database(const std::string& path, const char* vfs_name);

  /// Keeps checkpoints from releasing the preallocated end of the database file. Call it only in
  /// write-ahead log mode, because a rollback journal depends on truncation.
  void disable_truncation();
  /// A commit that leaves at least page_count pages in the log also runs a checkpoint.
  void set_checkpoint_threshold(int page_count);

  /// Runs any number of statements without parameters.
  void run_script(const char* sql);

  /// sql must have static storage, because its address identifies the cached statement.
  Query start_query(const char* sql, const auto&... parameters) {
    Query query(prepare_statement(sql));
    [[maybe_unused]] int index = 0;
    (query.bind_parameter(++index, parameters), ...);
    return query;
  }

  void run_update(const char* sql, const auto&... parameters) {
    start_query(sql, parameters...).read_row();
  }

  /// Returns the first column of the first row, or 0 if there is none.
  std::uint64_t read_integer(const char* sql, const auto&... parameters) {
    Query query = start_query(sql, parameters...);
    return query.read_row() ? query.get_integer(0) : 0;
  }

  /// Commits the updates of body, or rolls them back if it throws. The header's application_id
  /// counts the commits that changed a row, so that recovery can match a log with its database.
  void run_transaction(const std::function<void()>& body);
  using ChangeObserver = std::function<void(std::string_view table_name, std::uint64_t rowid)>;
  /// Runs body, and calls observer for each row that it changes. observer must not use this object.
  void observe_changes(const std::function<void()>& body, const ChangeObserver& observer);

 private:
  sqlite3_stmt* prepare_statement(const char* sql);

  std::shared_ptr<sqlite3_io_methods> file_methods_;
  std::unique_ptr<sqlite3, int (*)(sqlite3*)> connection_;
  std::unordered_map<const char*, std::shared_ptr<sqlite3_stmt>> statements_;
};

}  // namespace blockrelay
