#include "storage/disk_block_store.h"

#include <algorithm>

#include <fmt/core.h>

#include "index/records.h"
#include "storage/format_4_migration.h"
#include "storage/index_schema.h"
#include "storage/store_repair.h"
#include "storage/unreadable_data_error.h"

namespace blockrelay {
namespace {

using UpdateKind = IndexWriter::UpdateKind;

/// The IDs of the deleted blocks whose files may remain. Startup removes no other complete file.
constexpr std::string_view kRemovalRecord = "pending_removals";

/// The node can do without these records. Startup or a decision may need any other, and must work
/// on a full disk.
UpdateKind get_record_kind(std::string_view name) {
  if (name == kConfirmedCheckpointRecord || name == kLimitsDigestRecord)
    return UpdateKind::kReclaim;
  const bool is_optional = name == kCursorsRecord || name == kHeaderCursorsRecord ||
                           name == kAddressBookRecord || name == kGrowthLevelsRecord;
  return is_optional ? UpdateKind::kRecord : UpdateKind::kDecision;
}

}  // namespace

DiskBlockStore::DiskBlockStore(const DiskStoreOptions& options, FileSystem& file_system)
    : IndexReader(std::make_unique<IndexWriter>(options, file_system), file_system),
      log_files_(file_system, options.data_directory, write_meter_, options.initial_log_sequence),
      directory_(file_system, options.data_directory + "/blocks", write_meter_) {
  IndexWriter& writer = get_writer();
  writer.check_chain_id(options.chain_id);
  try {
    writer.run_with_reserve([&] {
      directory_.recover_files(log_files_);
      if (writer.read_record(kAdoptionRecord).empty()) return;
      const std::vector<BlockId> deleted_ids =
          adopt_block_files(directory_, *this, options.chain_id);
      if (was_format_4_index_current(file_system, options.data_directory, writer)) {
        for (const BlockId& block_id : deleted_ids) discard_block(block_id);
        directory_.sync_names();
      }
      remove_format_4_files(file_system, options.data_directory, writer);
      writer.write_record(UpdateKind::kReclaim, kAdoptionRecord, {});
    });
  } catch (const UnreadableDataError& error) {
    throw StorageError(fmt::format("{}; {}", error.what(), kUnreadableFileAdvice));
  }
  const Bytes removals = writer.read_record(kRemovalRecord);
  for (WireReader reader(removals); !reader.is_empty();) {
    const BlockId block_id = reader.read_array<sizeof(BlockId)>("block_id");
    const std::optional<StoredBlock> entry = find_entry(block_id);
    // An undo may have followed.
    if (entry && entry->availability != Availability::kAbsent) discard_block(block_id);
  }
  compare_files_with_index();
  pool_log_.emplace(DiskPoolLog::Dependencies{
      .files = log_files_,
      .directory = directory_,
      .pool = options.pool,
      .mode = options.pool_log_mode,
      .get_write_rate =
          [this, rate = options.write_rate] { return rate ? rate : write_meter_.get_write_rate(); },
      .prepare_save = std::bind_front(&IndexWriter::allocate_spare_space, &writer),
      .prepare_adoption = std::bind_front(&UnusedFiles::cancel_removal, &unused_files_)});
  // The node must start on a full disk. write_block repeats both steps and reports the error.
  try_storage_operation([&] {
    writer.allocate_spare_space();
    directory_.create_temporary_files();
  });
}

void DiskBlockStore::compare_files_with_index() {
  // The XOR of the IDs in the directory and in the index. If all cancel, no file needs a lookup.
  BlockId difference{};
  const auto toggle_id = [&](const BlockId& block_id) {
    std::ranges::transform(difference, block_id, difference.begin(), std::bit_xor<std::uint8_t>());
  };
  const auto check_record = [&](const BlockId& block_id) {
    if (has_contents(block_id)) return;
    const std::optional<StoredBlock> entry = find_entry(block_id);
    BlockReference block{entry ? entry->height : UINT64_MAX, block_id};
    if (!entry)
      try_storage_operation([&] {
        block.height = directory_.open_block(block_id)->get_signed_header().header.height;
      });
    unused_files_.add_unrecorded_file(block);
  };
  std::ranges::for_each(directory_.list_unresolved_blocks(), check_record);
  visit_blocks_with_contents([&](const BlockReference& block) { toggle_id(block.block_id); });
  directory_.scan_files(toggle_id);
  if (difference == BlockId{}) return;
  directory_.scan_files(check_record);
  visit_blocks_with_contents([&](const BlockReference& block) {
    if (!directory_.has_block_file(block.block_id)) missing_blocks_.push_back(block);
  });
  std::ranges::sort(missing_blocks_);
}

StoredState DiskBlockStore::load_state(std::size_t max_event_count) {
  StoredState state = IndexReader::load_state(max_event_count);
  // A restart of the engine calls this again, after blocks may have been replaced or deleted.
  for (const BlockReference& block : missing_blocks_) {
    if (find_entry(block.block_id).value().availability == Availability::kStored &&
        !directory_.has_block_file(block.block_id)) {
      state.damaged_blocks.push_back(block);
    }
  }
  return state;
}

ProducerUsage DiskBlockStore::get_producer_usage(const PublicKey& producer_key) {
  return get_writer().get_producer_usage(producer_key);
}

void DiskBlockStore::write_block(const BlockPtr& block) {
  // This may be the retry of a save that failed before it adopted its early write.
  remove_abandoned_writes();
  // No block may take the space that decisions need on a full disk.
  get_writer().allocate_spare_space();
  unused_files_.cancel_removal(block->block_id);
  directory_.write_block(*block);
}

std::shared_ptr<EarlyWrite> DiskBlockStore::begin_early_write() {
  return directory_.begin_early_write([this] { get_writer().allocate_spare_space(); });
}

void DiskBlockStore::finish_early_write(const BlockPtr& block, EarlyWrite& early_write,
                                        std::span<const ListExtent> extents) {
  get_writer().allocate_spare_space();
  unused_files_.cancel_removal(block->block_id);
  directory_.finish_early_write(*block, early_write, extents);
}

void DiskBlockStore::write_deferred_blocks() {
  while (pool_log_->get_status().next_deferred_bytes > 0)
    pool_log_->write_deferred_part(kMaxListBytes);
}

void DiskBlockStore::append_events(std::span<const BlockEvent> events,
                                   std::span<const SignedHeader> headers) {
  std::vector<BlockId> unused_ids;
  // Startup's adoption must work on a full disk.
  const UpdateKind kind = events.empty() ? UpdateKind::kRecord : UpdateKind::kSave;
  get_writer().update_index(pool_log_ ? kind : UpdateKind::kReclaim, [&](IndexUpdater& updater) {
    unused_ids = updater.append_events(events, headers);
  });
  for (const BlockId& block_id : unused_ids) unused_files_.remove_block(block_id);
  // collect_garbage reports the error.
  try_storage_operation([&] { unused_files_.retry_removals(); });
}

void DiskBlockStore::discard_block(const BlockId& block_id) {
  if (!has_contents(block_id)) unused_files_.remove_block(block_id);
}

void DiskBlockStore::set_head(const BlockId& head_id, const std::optional<BlockId>& finalized_id) {
  get_writer().update_index(UpdateKind::kDecision, [&](IndexUpdater& updater) {
    updater.set_head(head_id, finalized_id);
  });
}

void DiskBlockStore::reject_block(const BlockId& block_id) {
  get_writer().update_index(UpdateKind::kReclaim,
                            [&](IndexUpdater& updater) { updater.reject_block(block_id); });
}

void DiskBlockStore::undo_rejection(const BlockId& block_id) {
  const std::lock_guard lock(garbage_mutex_);
  get_writer().update_index(UpdateKind::kDecision,
                            [&](IndexUpdater& updater) { updater.undo_rejection(block_id); });
}

void DiskBlockStore::set_prune_height(std::uint64_t below_height) {
  record_prune_height(get_totals().prune_height);
  const bool is_undo = below_height < get_totals().prune_height;
  const auto lock = is_undo ? std::unique_lock(garbage_mutex_) : std::unique_lock<std::mutex>();
  get_writer().update_index(is_undo ? UpdateKind::kDecision : UpdateKind::kReclaim,
                            [&](IndexUpdater& updater) { updater.set_prune_height(below_height); });
  has_new_prune_ = !is_undo;
}

void DiskBlockStore::set_checkpoint(const BlockReference& checkpoint) {
  get_writer().update_index(UpdateKind::kReclaim,
                            [&](IndexUpdater& updater) { updater.set_checkpoint(checkpoint); });
}

bool DiskBlockStore::collect_garbage() {
  const std::lock_guard lock(garbage_mutex_);
  const Bytes previous_record = get_writer().read_record(kRemovalRecord);
  if (!previous_record.empty()) directory_.sync_names();
  std::vector<BlockId> block_ids;
  get_writer().update_index(UpdateKind::kReclaim, [&](IndexUpdater& updater) {
    block_ids = updater.release_garbage();
    Bytes record = unused_files_.serialize_failed_removals();
    for (const BlockId& block_id : block_ids) WireWriter(record).write_bytes(block_id);
    if (record != previous_record) get_writer().replace_record(kRemovalRecord, record);
  });
  for (const BlockId& block_id : block_ids) unused_files_.remove_block(block_id);
  if (!block_ids.empty()) return true;
  if (has_new_prune_.exchange(false))
    unused_files_.remove_unrecorded_files(get_totals().prune_height);
  unused_files_.retry_removals();
  return false;
}

void DiskBlockStore::write_record(std::string_view name, ByteSpan value) {
  get_writer().write_record(get_record_kind(name), name, value);
}

void DiskBlockStore::append_to_record(std::string_view name, ByteSpan bytes) {
  get_writer().write_record(get_record_kind(name), name, bytes, /*appends=*/true);
}

auto DiskBlockStore::read_block_file(const BlockId& block_id, auto read_function,
                                     auto... arguments) {
  try {
    return std::invoke(read_function, directory_.open_block(block_id), arguments...);
  } catch (const UnreadableDataError& error) {
    directory_.close_block(block_id);
    throw DamagedBlockError(error.what());
  } catch (const DamagedBlockError&) {
    directory_.close_block(block_id);
    throw;
  }
}

std::vector<Hash> DiskBlockStore::read_chunk_roots(const BlockId& block_id) {
  return read_block_file(block_id, &BlockContents::get_chunk_roots);
}

Bytes DiskBlockStore::read_chunk(const BlockId& block_id, std::size_t chunk_index) {
  return read_block_file(block_id, &BlockContents::read_chunk, chunk_index);
}

BlockPtr DiskBlockStore::read_block(const BlockId& block_id) {
  return read_block_file(block_id, &BlockContents::read_block);
}

SharedBytes DiskBlockStore::read_transaction_list(const BlockId& block_id, std::size_t offset,
                                                  std::size_t max_bytes) {
  return read_block_file(block_id, &BlockContents::read_list, offset, max_bytes);
}

std::vector<std::uint32_t> DiskBlockStore::read_chunk_offsets(const BlockId& block_id) {
  return read_block_file(block_id, &BlockContents::get_chunk_offsets);
}

}  // namespace blockrelay
