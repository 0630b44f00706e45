#include "storage/database.h"

#include <fmt/core.h>
#include <sqlite3.h>

#include "base/best_effort.h"

namespace blockrelay {
namespace {

/// Only another program, such as a backup tool, can hold a conflicting lock.
constexpr int kBusyTimeoutMilliseconds = 5000;

void check_sqlite_result(int result, sqlite3* connection) {
  if (result == SQLITE_OK || result == SQLITE_ROW || result == SQLITE_DONE) return;
  const std::string message = fmt::format("index {}: {} (SQLite error {})",
                                          quote_text(sqlite3_db_filename(connection, "main")),
                                          sqlite3_errmsg(connection), result);
  if ((result & 0xff) == SQLITE_CORRUPT || result == SQLITE_NOTADB)
    throw DamagedIndexError(fmt::format("{}; {}", message, kIndexRepairAdvice));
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

void Query::bind_null(int index) {
  check_sqlite_result(sqlite3_bind_null(statement_.get(), index), statement_.get());
}

int Query::get_type(int column) const { return sqlite3_column_type(statement_.get(), column); }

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
  try {
    run_update("BEGIN IMMEDIATE");
    const sqlite3_int64 initial_change_count = sqlite3_total_changes64(connection_.get());
    body();
    if (sqlite3_total_changes64(connection_.get()) != initial_change_count) {
      const auto count = static_cast<std::int32_t>(read_integer("PRAGMA application_id") + 1);
      run_script(fmt::format("PRAGMA application_id = {}", count).c_str());
    }
    run_update("COMMIT");
  } catch (...) {
    // Fails harmlessly after the errors for which SQLite has already rolled back.
    sqlite3_exec(connection_.get(), "ROLLBACK", nullptr, nullptr, nullptr);
    throw;
  }
}

void Database::observe_changes(const std::function<void()>& body, const ChangeObserver& observer) {
  struct Hook {
    ~Hook() { sqlite3_update_hook(connection, nullptr, nullptr); }

    sqlite3* connection;
    const ChangeObserver& observer;
    bool is_complete = true;
  } hook{connection_.get(), observer};
  // An exception must not pass through SQLite.
  const auto report_change = [](void* argument, int, const char*, const char* table_name,
                                sqlite3_int64 rowid) {
    Hook& state = *static_cast<Hook*>(argument);
    state.is_complete &= try_allocating([&] { state.observer(table_name, rowid); });
  };
  sqlite3_update_hook(hook.connection, report_change, &hook);
  body();
  if (!hook.is_complete) throw std::bad_alloc();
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

}  // namespace blockrelay
