#include "storage/index_writer.h"

#include <fmt/core.h>

#include "storage/index_rows.h"

namespace blockrelay {
namespace {

/// A checkpoint takes two syncs. A higher threshold makes them rarer, but leaves less of the log
/// for a transaction on a full disk.
constexpr int kSaveCheckpointPageCount = IndexFiles::kLogBytes / IndexFiles::kPageBytes / 2;
/// Lower, so that the updates between two blocks run the checkpoints.
constexpr int kCheckpointPageCount = kSaveCheckpointPageCount * 3 / 4;
constexpr const char* kReserveName = "/reserved-space";
/// Covers a checkpoint and a few commits.
constexpr std::size_t kReserveBytes = 2 << 20;
/// Each commit of a compaction copies this share of compaction_margin_bytes.
constexpr std::size_t kCompactionStepsPerMargin = 32;
constexpr std::uint64_t kCompactionRetryCommitCount = 256;

std::uint64_t get_required_spare_bytes(IndexWriter::UpdateKind kind) {
  if (kind == IndexWriter::UpdateKind::kReclaim) return 0;
  return kind == IndexWriter::UpdateKind::kDecision ? CommitLog::kReclaimBytes
                                                    : CommitLog::kSpareBytes;
}

}  // namespace

IndexTotals IndexWriter::get_totals() {
  const std::lock_guard lock(totals_mutex_);
  return totals_;
}

ProducerUsage IndexWriter::get_producer_usage(const PublicKey& producer_key) {
  const std::lock_guard lock(totals_mutex_);
  return usage_.get_usage(producer_key);
}

Bytes IndexWriter::read_record(std::string_view name) {
  const std::lock_guard lock(transaction_mutex_);
  return read_index_record(get_database(), name);
}

void IndexWriter::check_chain_id(const Hash& chain_id) {
  const std::lock_guard lock(transaction_mutex_);
  Query query = get_database().start_query("SELECT chain_id FROM chain");
  if (!query.read_row() || query.get_hash(0) == chain_id) return;
  throw StorageError(fmt::format(
      "the data directory {} has blocks with chain_id={}, but the configured chain has "
      "chain_id={}; correct the chain name or use another data directory",
      quote_text(options_.data_directory), to_hex(query.get_hash(0)), to_hex(chain_id)));
}

void IndexWriter::update_index(UpdateKind kind, const std::function<void(IndexUpdater&)>& update) {
  const std::lock_guard transaction_lock(transaction_mutex_);
  SqliteTables tables(get_database());
  DetachedBlockCache detached_ids;
  std::optional<IndexUpdater> updater;
  run_transaction(kind, [&] {
    // A failed transaction discards the cache.
    detached_ids = std::exchange(detached_ids_, {});
    update(updater.emplace(tables, totals_, detached_ids));
    if (updater->get_totals() != totals_) write_index_totals(get_database(), updater->get_totals());
    if (updater->get_totals().event_sequence == totals_.event_sequence) return;
    get_database().run_update(
        "INSERT INTO epochs SELECT ?1, ?2"
        " WHERE ?2 IS NOT (SELECT epoch FROM epochs ORDER BY first_sequence DESC LIMIT 1)",
        totals_.event_sequence + 1, options_.event_epoch);
  });
  detached_ids_ = std::move(detached_ids);
  const std::lock_guard totals_lock(totals_mutex_);
  totals_ = updater->get_totals();
  usage_.add_table(updater->get_usage_changes());
}

void IndexWriter::write_record(UpdateKind kind, std::string_view name, ByteSpan value,
                               bool appends) {
  const std::lock_guard lock(transaction_mutex_);
  run_transaction(kind, [&] { replace_record(name, value, appends); });
}

void IndexWriter::replace_record(std::string_view name, ByteSpan value, bool appends) {
  if (!appends) get_database().run_update("DELETE FROM records WHERE name = ?", name);
  if (!value.empty())
    get_database().run_update("INSERT INTO records VALUES (NULL, ?, ?)", name, value);
}

void IndexWriter::allocate_spare_space() {
  if (has_spare_space_) return;
  const std::lock_guard lock(transaction_mutex_);
  index_->allocate_spare_space();
  log_.allocate_spare_space();
  file_system_.open_file(options_.data_directory + kReserveName, OpenMode::kReadWrite)
      ->allocate_space(kReserveBytes);
  has_spare_space_ = true;
}

void IndexWriter::run_with_reserve(const std::function<void()>& operation) {
  try {
    operation();
  } catch (const StorageError&) {
    has_spare_space_ = false;
    file_system_.remove_file(options_.data_directory + kReserveName);
    operation();
  }
}

void IndexWriter::run_transaction(UpdateKind kind, const std::function<void()>& body) {
  if (kind < UpdateKind::kDecision) return commit_rows(kind, body);
  run_with_reserve([&] { commit_rows(kind, body); });
}

void IndexWriter::commit_rows(UpdateKind kind, const std::function<void()>& body) {
  Database& database = get_database();
  database.set_checkpoint_threshold(kind == UpdateKind::kSave ? kSaveCheckpointPageCount
                                                              : kCheckpointPageCount);
  // Even a request that changes nothing must not be overridden by an earlier one that failed.
  log_.discard_unconfirmed_commit();
  Bytes rows;
  try {
    database.run_transaction([&] {
      const std::uint64_t initial_page_count = database.read_integer("PRAGMA page_count");
      rows = record_changed_rows(database, body);
      if (rows.empty()) return;
      database.run_update("UPDATE last_commit SET commit_id = ?", next_commit_id_);
      const std::uint64_t page_count = database.read_integer("PRAGMA page_count");
      if (page_count > initial_page_count)
        index_->allocate_pages(page_count, /*may_use_spare_space=*/kind >= UpdateKind::kDecision);
      log_.write_commit(next_commit_id_++, rows, get_required_spare_bytes(kind));
    });
  } catch (...) {
    try_storage_operation([&] { log_.discard_unconfirmed_commit(); });
    throw;
  }
  if (rows.empty()) return;
  log_.confirm_commit();
  if (try_storage_operation([&] { continue_compaction(kind, std::move(rows)); })) return;
  compaction_position_.reset();
  next_compaction_commit_id_ = next_commit_id_ + kCompactionRetryCommitCount;
  try_storage_operation([&] { log_.discard_snapshot(); });
}

// The successor gets each row when its turn comes and at each later change, so its last version of
// each row is current. A step exceeds its commit, so the compaction ends.
void IndexWriter::continue_compaction(UpdateKind kind, Bytes committed_rows) {
  const std::uint64_t margin_bytes = options_.compaction_margin_bytes;
  if (kind == UpdateKind::kSave && !log_.needs_compaction(2 * margin_bytes)) {
    if (compaction_position_) log_.write_snapshot_frame(/*commit_id=*/0, committed_rows);
    return;
  }
  if (!compaction_position_) {
    if (next_commit_id_ < next_compaction_commit_id_ || !log_.needs_compaction(margin_bytes))
      return;
    log_.discard_snapshot();
    compaction_position_.emplace();
    committed_rows.clear();
  }
  const std::size_t step_bytes =
      margin_bytes / kCompactionStepsPerMargin + 2 * committed_rows.size();
  if (append_table_rows(get_database(), *compaction_position_, step_bytes, committed_rows))
    return log_.write_snapshot_frame(/*commit_id=*/0, committed_rows);
  compaction_position_.reset();
  log_.write_snapshot_frame(log_.get_last_commit_id(), committed_rows);
  log_.install_snapshot();
}

}  // namespace blockrelay
