#include "storage/database.h"

#include <fmt/core.h>
#include <sqlite3.h>

#include "index/block_store.h"

namespace blockrelay {
namespace {

/// Only another program, such as a backup tool, can hold a conflicting lock.
constexpr int kBusyTimeoutMilliseconds = 5000;

void check_sqlite_result(int result, sqlite3* connection) {
  if (result == SQLITE_OK || result == SQLITE_ROW || result == SQLITE_DONE) return;
  std::string message = fmt::format("index {}: {} (SQLite error {})",
                                    quote_text(sqlite3_db_filename(connection, "main")),
                                    sqlite3_errmsg(connection), result);
  if ((result & 0xff) == SQLITE_CORRUPT || result == SQLITE_NOTADB) {
    message += fmt::format("; {}", kIndexRepairAdvice);
  }
  throw StorageError(message);
}

void check_sqlite_result(int result, sqlite3_stmt* statement) {
  check_sqlite_result(result, sqlite3_db_handle(statement));
}

}  // namespace

Query::Query(sqlite3_stmt* statement) : statement_(statement, sqlite3_reset) {}

void Query::bind_parameter(int index, std::uint64_t value) {
  check_sqlite_result(sqlite3_bind_int64(statement_.get(), index, static_cast<std::int64_t>(value)),
                      statement_.get());
}

void Query::bind_parameter(int index, ByteSpan value) {
  // A null pointer would bind NULL instead of an empty value.
  const void* data = value.empty() ? static_cast<const void*>("") : value.data();
  check_sqlite_result(
      sqlite3_bind_blob64(statement_.get(), index, data, value.size(), SQLITE_TRANSIENT),
      statement_.get());
}

void Query::bind_parameter(int index, std::string_view value) {
  check_sqlite_result(sqlite3_bind_text64(statement_.get(), index, value.data(), value.size(),
                                          SQLITE_TRANSIENT, SQLITE_UTF8),
                      statement_.get());
}

bool Query::read_row() {
  const int result = sqlite3_step(statement_.get());
  check_sqlite_result(result, statement_.get());
  return result == SQLITE_ROW;
}

std::uint64_t Query::get_integer(int column) const {
  return static_cast<std::uint64_t>(sqlite3_column_int64(statement_.get(), column));
}

ByteSpan Query::get_bytes(int column) const {
  return {static_cast<const std::uint8_t*>(sqlite3_column_blob(statement_.get(), column)),
          static_cast<std::size_t>(sqlite3_column_bytes(statement_.get(), column))};
}

Hash Query::get_hash(int column) const {
  const ByteSpan bytes = get_bytes(column);
  if (bytes.size() == sizeof(Hash)) return WireReader(bytes).read_array<sizeof(Hash)>("hash");
  throw StorageError(fmt::format("the index is damaged: {} has {} bytes instead of 32",
                                 sqlite3_column_name(statement_.get(), column), bytes.size()));
}

Database::Database(const std::string& path, const char* vfs_name)
    : connection_(nullptr, sqlite3_close) {
  constexpr int kFlags =
      SQLITE_OPEN_READWRITE | SQLITE_OPEN_CREATE | SQLITE_OPEN_NOMUTEX | SQLITE_OPEN_EXRESCODE;
  sqlite3* connection = nullptr;
  const int result = sqlite3_open_v2(path.c_str(), &connection, kFlags, vfs_name);
  connection_.reset(connection);
  if (result != SQLITE_OK) {
    throw StorageError(fmt::format("index {}: {}", quote_text(path), sqlite3_errstr(result)));
  }
  sqlite3_busy_timeout(connection, kBusyTimeoutMilliseconds);
  // Deleting the log would release its preallocated space.
  int is_log_persistent = 1;
  sqlite3_file_control(connection, "main", SQLITE_FCNTL_PERSIST_WAL, &is_log_persistent);
}

void Database::disable_truncation() {
  // SQLITE_FCNTL_CHUNK_SIZE only rounds the size up, which guarantees no spare space.
  sqlite3_file* file = nullptr;
  sqlite3_file_control(connection_.get(), "main", SQLITE_FCNTL_FILE_POINTER,
                       static_cast<void*>(&file));
  file_methods_ = std::make_shared<sqlite3_io_methods>(*file->pMethods);
  file_methods_->xTruncate = [](sqlite3_file*, sqlite3_int64) { return SQLITE_OK; };
  file->pMethods = file_methods_.get();
}

void Database::set_checkpoint_threshold(int page_count) {
  sqlite3_wal_autocheckpoint(connection_.get(), page_count);
}

void Database::run_script(const char* sql) {
  check_sqlite_result(sqlite3_exec(connection_.get(), sql, nullptr, nullptr, nullptr),
                      connection_.get());
}

void Database::run_transaction(const std::function<void()>& body) {
  if (has_failed_commit_) overwrite_failed_commit();
  try {
    commit_updates(body);
  } catch (...) {
    try {
      // Even if its sync fails, this hides the failed commit from a restart of the process.
      if (has_failed_commit_) overwrite_failed_commit();
    } catch (const StorageError&) {
      // The next transaction repeats it.
    }
    throw;
  }
}

// A commit starts at the same log offset as the failed one, and each frame's checksum depends on
// the preceding frames.
void Database::overwrite_failed_commit() {
  commit_updates([this] { increment_commit_count(); });
}

void Database::increment_commit_count() {
  const auto commit_count = static_cast<std::int32_t>(read_integer("PRAGMA application_id") + 1);
  run_script(fmt::format("PRAGMA application_id = {}", commit_count).c_str());
}

void Database::commit_updates(const std::function<void()>& body) {
  try {
    run_update("BEGIN IMMEDIATE");
    const sqlite3_int64 initial_change_count = sqlite3_total_changes64(connection_.get());
    body();
    if (sqlite3_total_changes64(connection_.get()) != initial_change_count) {
      increment_commit_count();
    }
    has_failed_commit_ = true;
    run_update("COMMIT");
    has_failed_commit_ = false;
  } catch (...) {
    // Fails harmlessly after the errors for which SQLite has already rolled back.
    sqlite3_exec(connection_.get(), "ROLLBACK", nullptr, nullptr, nullptr);
    throw;
  }
}

sqlite3_stmt* Database::prepare_statement(const char* sql) {
  std::shared_ptr<sqlite3_stmt>& cached_statement = statements_[sql];
  if (!cached_statement) {
    sqlite3_stmt* statement = nullptr;
    check_sqlite_result(sqlite3_prepare_v3(connection_.get(), sql, -1, SQLITE_PREPARE_PERSISTENT,
                                           &statement, nullptr),
                        connection_.get());
    cached_statement.reset(statement, sqlite3_finalize);
  }
  return cached_statement.get();
}

int Database::get_change_count() const { return sqlite3_changes(connection_.get()); }

}  // namespace blockrelay
