// The part of IndexWriter that opens, creates and repairs the commit log and the index.
#include <fmt/core.h>

#include "storage/format_4_migration.h"
#include "storage/index_rows.h"
#include "storage/index_schema.h"
#include "storage/index_writer.h"
#include "storage/unreadable_data_error.h"

namespace blockrelay {
namespace {

/// Startup skips a random number of commit IDs below this, in case the clock has gone back.
constexpr std::uint64_t kMaxCommitIdGap = 1 << 20;
constexpr std::size_t kSnapshotFrameBytes = 1 << 20;
constexpr std::string_view kLogRepairAdvice =
    "check the disk and restart first; if it persists, move that file away and run `blockrelay "
    "recover`";

/// Creates the directory if necessary.
std::shared_ptr<void> lock_directory(FileSystem& file_system, const std::string& path,
                                     std::string_view description) {
  if (file_system.create_directory(path)) file_system.sync_directory(path + "/..");
  if (std::shared_ptr<void> lock = file_system.lock_directory(path)) return lock;
  throw StorageError(
      fmt::format("{} {} is in use by another process", description, quote_text(path)));
}

}  // namespace

IndexWriter::IndexWriter(const DiskStoreOptions& options, FileSystem& file_system, bool repairs_log)
    : file_system_(file_system),
      options_(options),
      index_path_(options.data_directory + "/index.sqlite"),
      // The block directory may be a link or a mount that another data directory shares.
      directory_locks_{
          lock_directory(file_system, options.data_directory, "data directory"),
          lock_directory(file_system, options.data_directory + "/blocks", "block directory")},
      log_(file_system, options.data_directory + "/blocks", options.event_epoch) {
  try {
    run_with_reserve([&] { open_index(repairs_log); });
  } catch (const InputError& error) {
    throw StorageError(fmt::format("commit log {} is malformed: {}; {}",
                                   quote_text(log_.get_path()), error.what(), kLogRepairAdvice));
  } catch (const UnreadableDataError& error) {
    throw StorageError(fmt::format("{}; {}", error.what(), kLogRepairAdvice));
  }
  index_->finish_start_up();
  load_totals();
  const std::string owner = file_system.resolve_path(options.data_directory);
  if (std::ranges::equal(read_record(kOwnerRecord), to_byte_span(owner))) return;
  // The node must start on a full disk. The next startup repeats this.
  try_storage_operation(
      [&] { write_record(UpdateKind::kReclaim, kOwnerRecord, to_byte_span(owner)); });
}

void IndexWriter::open_index(bool repairs_log) {
  log_.discard_snapshot();
  std::string index_error;
  try {
    index_.emplace(file_system_, index_path_);
  } catch (const DamagedIndexError& error) {
    index_error = error.what();
  }
  const std::uint64_t format_version = index_ ? index_->read_format_version() : 0;
  if (format_version < kFormatVersion && (format_version > 0 || !log_.has_file()))
    check_format_4_files(file_system_, options_.data_directory, log_.has_file());
  const std::uint64_t index_commit_id =
      format_version == kFormatVersion
          ? get_database().read_integer("SELECT commit_id FROM last_commit")
          : 0;
  bool is_index_in_log = false;
  const bool is_intact = log_.has_file() && log_.read_frames([&](std::uint64_t commit_id, auto) {
    is_index_in_log |= commit_id != 0 && commit_id == index_commit_id;
  });
  // The index may be the only copy, and SQLite reports a read error as damage.
  if (!index_ && !is_intact) {
    throw StorageError(index_error +
                       "; without an intact commit log, a rebuild also needs `blockrelay recover`");
  }
  const std::uint64_t log_commit_id = log_.get_last_commit_id();
  if (!repairs_log) check_log(is_intact, index_commit_id > log_commit_id, format_version == 0);
  next_commit_id_ = std::max({index_commit_id, log_commit_id, options_.initial_log_sequence}) + 1 +
                    options_.event_epoch % kMaxCommitIdGap;
  if (index_commit_id < log_commit_id) replay_log(is_index_in_log ? index_commit_id : 0);
  if (index_->read_format_version() == kFormatVersion) {
    check_block_directory_owner(file_system_, options_.data_directory,
                                read_index_record(get_database(), kOwnerRecord));
  }
  if (!is_intact || index_commit_id > log_commit_id) create_log();
  // The first save must not wait for the sync of a directory.
  log_.discard_unconfirmed_commit();
  file_system_.sync_directory(options_.data_directory);
}

void IndexWriter::check_log(bool is_intact, bool is_index_newer, bool is_index_new) {
  const std::string directory = options_.data_directory + "/blocks";
  const auto throw_error = [&](const std::string& cause, std::string_view remedy) {
    throw StorageError(fmt::format(
        "{}; {}, or run `blockrelay recover --data-dir {}` to write a new commit log from the "
        "index and the block files",
        cause, remedy, options_.data_directory));
  };
  const std::string name = "commit log " + quote_text(log_.get_path());
  if (log_.has_file()) {
    if (!is_intact) throw_error(name + " is damaged", "check the disk, then restore a backup");
    if (!is_index_newer) return;
    throw_error(name + " ends before the index, so it was restored or is damaged",
                "delete index.sqlite* to lose the later commits");
  }
  // Otherwise, the directory is new or has an earlier format, or its creation was interrupted.
  bool had_log = is_index_newer;
  file_system_.visit_directory(directory, [&](std::string_view file_name) {
    had_log |=
        is_index_new && (file_name.ends_with(".block") || file_name.ends_with(".references"));
  });
  if (!had_log) return;
  throw_error(
      fmt::format("block directory {} has no commit log (*.commits)", quote_text(directory)),
      "mount it, or restore that file");
}

void IndexWriter::create_index() {
  index_.reset();
  IndexFiles::remove_files(file_system_, index_path_);
  index_.emplace(file_system_, index_path_);
}

void IndexWriter::replay_log(std::uint64_t after_commit_id) {
  // The index has only durable commits.
  log_.rewrite_last_frame();
  if (after_commit_id == 0) create_index();
  Database& database = get_database();
  database.run_transaction([&] {
    upgrade_index(database, index_->read_format_version());
    log_.read_frames([&](std::uint64_t commit_id, ByteSpan rows) {
      if (after_commit_id == 0 || commit_id > after_commit_id) apply_rows(database, rows);
    });
    database.run_update("UPDATE last_commit SET commit_id = ?", log_.get_last_commit_id());
  });
}

// A lack of space leaves the index in its former format. After an interruption between the two
// transactions, the next startup writes the log again, or rebuilds the index from it.
void IndexWriter::create_log(const std::function<void()>& body) {
  Database& database = get_database();
  try {
    database.run_transaction([&] {
      upgrade_index(database, index_->read_format_version());
      body();
      RowPosition position;
      for (bool has_more = true; has_more;) {
        Bytes rows;
        has_more = append_table_rows(database, position, kSnapshotFrameBytes, rows);
        log_.write_snapshot_frame(has_more ? 0 : next_commit_id_, rows);
      }
    });
  } catch (...) {
    log_.discard_snapshot();
    throw;
  }
  log_.install_snapshot();
  database.run_transaction(
      [&] { database.run_update("UPDATE last_commit SET commit_id = ?", next_commit_id_++); });
}

void IndexWriter::clear_index(const std::map<std::string_view, Bytes>& records) {
  create_index();
  create_log([&] {
    for (const auto& [name, value] : records) replace_record(name, value);
  });
}

void IndexWriter::load_totals() {
  totals_ = read_index_totals(get_database());
  for (Query rows = get_database().start_query(
           "SELECT * FROM block_rows WHERE signed_header IS NOT NULL AND flags & ? = 0",
           std::uint64_t{kDeletedMark});
       rows.read_row();) {
    usage_.add_block(get_block_row(rows), 1);
  }
}

void check_block_directory_owner(FileSystem& file_system, const std::string& data_directory,
                                 ByteSpan owner_bytes) {
  const std::string owner(owner_bytes.begin(), owner_bytes.end());
  const std::string own_path = file_system.resolve_path(data_directory);
  const std::string block_directory = file_system.resolve_path(data_directory + "/blocks");
  try {
    // A data directory that was moved, or whose blocks were copied, is no longer the owner.
    if (owner.empty() || file_system.resolve_path(owner) == own_path ||
        file_system.resolve_path(owner + "/blocks") != block_directory) {
      return;
    }
  } catch (const StorageError&) {
    // The owner is inaccessible, for example to this user. It can share only a linked directory.
    if (block_directory == own_path + "/blocks") return;
  }
  throw StorageError(fmt::format(
      "block directory {} is in use by the data directory {}; give this one its own copy of the "
      "blocks, or rename that data directory if it will never run again",
      quote_text(block_directory), quote_text(owner)));
}

}  // namespace blockrelay
