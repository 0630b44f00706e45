#include "storage/index_writer.h"

#include <fmt/core.h>
#include <malloc.h>

#include "storage/index_rows.h"
#include "storage/index_schema.h"

namespace blockrelay {
namespace {

/// A checkpoint takes two syncs. A higher threshold makes them rarer, but leaves less of the log
/// for a transaction on a full disk.
constexpr int kSaveCheckpointPageCount = IndexFiles::kLogBytes / IndexFiles::kPageBytes / 2;
/// Lower, so that the updates between two blocks run the checkpoints.
constexpr int kCheckpointPageCount = kSaveCheckpointPageCount * 3 / 4;

}  // namespace

IndexWriter::IndexWriter(FileSystem& file_system, const std::string& path, const Hash& chain_id,
                         std::uint64_t event_epoch)
    : path_(path),
      chain_id_(chain_id),
      event_epoch_(event_epoch),
      files_(file_system, path),
      database_(path, file_system.get_sqlite_vfs_name()) {
  const std::uint64_t format_version = database_.read_integer("PRAGMA user_version");
  if (format_version > kFormatVersion) {
    throw StorageError(
        fmt::format("index {} has format_version={}, but this program supports only {}; upgrade it",
                    quote_text(path), format_version, kFormatVersion));
  }
  // The check and the upgrade probe indexes at random, so they get a larger page cache.
  database_.run_script(
      "PRAGMA synchronous = FULL; PRAGMA journal_mode = WAL; PRAGMA temp_store = MEMORY;"
      "PRAGMA secure_delete = OFF; PRAGMA cache_size = -131072");
  database_.disable_truncation();
  // The log then starts with the database header, where IndexFiles reads it.
  database_.run_script("PRAGMA cache_spill = OFF");
  if (format_version != 0) check_existing_index();
  files_.disable_log_copy_on_write(
      [this] { return database_.read_integer("PRAGMA wal_checkpoint(TRUNCATE)") == 0; });
  if (format_version < kFormatVersion) upgrade_index(database_, format_version);
  load_totals();
  database_.run_script("PRAGMA cache_size = -512");
  malloc_trim(0);
  // Shrinks the log after a large transaction, such as an upgrade.
  database_.run_script(
      fmt::format("PRAGMA journal_size_limit = {}", IndexFiles::kLogBytes).c_str());
}

IndexWriter::~IndexWriter() {
  try {
    // With a limit, closing the connection would truncate the log.
    database_.run_script("PRAGMA journal_size_limit = -1");
    if (database_.read_integer("PRAGMA wal_checkpoint(FULL)") == 0) files_.confirm_checkpoint();
  } catch (const std::exception&) {
    // The commits remain in the log.
  }
}

void IndexWriter::check_existing_index() {
  if (database_.read_integer("SELECT integrity_check != 'ok' FROM pragma_integrity_check") != 0) {
    throw StorageError(
        fmt::format("index {} is damaged; {}", quote_text(path_), kIndexRepairAdvice));
  }
  Query query = database_.start_query("SELECT chain_id FROM chain");
  if (query.read_row()) check_chain_id(query.get_hash(0));
}

// Formats 1 and 2 subtracted a pruned block before deleting it, and format 3 does so afterwards.
// The saved counts of an index that was upgraded during a prune are therefore too low.
void IndexWriter::load_totals() {
  const IndexTotals saved_totals = read_index_totals(database_);
  totals_ = saved_totals;
  totals_.held_count = totals_.waiting_count = totals_.list_bytes = 0;
  for (Query rows = database_.start_query(
           "SELECT * FROM block_rows WHERE signed_header IS NOT NULL AND flags & 4 = 0");
       rows.read_row();) {
    const BlockRow row = get_block_row(rows);
    usage_.add_block(row, 1);
    ++totals_.held_count;
    totals_.waiting_count += row.state == BlockState::kHeld;
    totals_.list_bytes += row.list_bytes;
  }
  if (totals_ == saved_totals) return;
  run_transaction(UpdateKind::kDecision, [&] { write_index_totals(database_, totals_); });
}

void IndexWriter::check_chain_id(const Hash& stored_chain_id) const {
  if (stored_chain_id == chain_id_) return;
  throw StorageError(fmt::format(
      "the data directory of {} has blocks with chain_id={}, but the configured chain has "
      "chain_id={}; correct the chain name or use another data directory",
      quote_text(path_), to_hex(stored_chain_id), to_hex(chain_id_)));
}

IndexTotals IndexWriter::get_totals() {
  const std::lock_guard lock(totals_mutex_);
  return totals_;
}

ProducerUsage IndexWriter::get_producer_usage(const PublicKey& producer_key) {
  const std::lock_guard lock(totals_mutex_);
  return usage_.get_usage(producer_key);
}

void IndexWriter::update_index(UpdateKind kind, const std::function<void(IndexUpdater&)>& update,
                               std::initializer_list<Record> records) {
  const std::lock_guard transaction_lock(transaction_mutex_);
  SqliteTables tables(database_);
  // A failed transaction discards the cache.
  DetachedBlockCache detached_ids = std::exchange(detached_ids_, {});
  IndexUpdater updater(tables, totals_, detached_ids);
  const IndexTotals& new_totals = updater.get_totals();
  run_transaction(kind, [&] {
    update(updater);
    for (const Record& record : records) replace_record(record);
    if (new_totals != totals_) write_index_totals(database_, new_totals);
    if (totals_.header_log_end == LogCursor() && new_totals.header_log_end != LogCursor())
      database_.run_update("INSERT INTO chain VALUES (?)", chain_id_);
    if (new_totals.event_sequence > totals_.event_sequence) {
      record_event_epoch(totals_.event_sequence + 1);
    }
  });
  detached_ids_ = std::move(detached_ids);
  const std::lock_guard totals_lock(totals_mutex_);
  totals_ = new_totals;
  usage_.add_table(updater.get_usage_changes());
}

void IndexWriter::write_record(std::string_view name, ByteSpan value) {
  const std::lock_guard lock(transaction_mutex_);
  run_transaction(UpdateKind::kRecord, [&] { replace_record({name, value}); });
}

void IndexWriter::replace_record(const Record& record) {
  database_.run_update("REPLACE INTO records VALUES (?, ?)", record.name, record.value);
}

void IndexWriter::allocate_spare_space() {
  if (has_spare_space_) return;
  const std::lock_guard lock(transaction_mutex_);
  files_.allocate_spare_space(database_.read_integer("PRAGMA page_count"));
  has_spare_space_ = true;
}

void IndexWriter::run_transaction(UpdateKind kind, const std::function<void()>& body) {
  database_.set_checkpoint_threshold(kind == UpdateKind::kSave ? kSaveCheckpointPageCount
                                                               : kCheckpointPageCount);
  database_.run_transaction([&] {
    const std::uint64_t initial_page_count = database_.read_integer("PRAGMA page_count");
    body();
    const std::uint64_t page_count = database_.read_integer("PRAGMA page_count");
    if (page_count > initial_page_count) {
      files_.allocate_pages(page_count, /*may_use_spare_space=*/kind == UpdateKind::kDecision);
    }
  });
}

void IndexWriter::record_event_epoch(std::uint64_t first_sequence) {
  database_.run_update(
      "INSERT INTO epochs SELECT ?1, ?2"
      " WHERE ?2 IS NOT (SELECT epoch FROM epochs ORDER BY first_sequence DESC LIMIT 1)",
      first_sequence, event_epoch_);
}

}  // namespace blockrelay
