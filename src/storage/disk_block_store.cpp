#include "storage/disk_block_store.h"

#include <algorithm>

#include <fmt/core.h>

#include "crypto/random.h"
#include "index/records.h"
#include "storage/block_directory_binding.h"
#include "storage/disk_pool_log.h"
#include "storage/recovery.h"
#include "storage/space_reserve.h"
#include "storage/unreadable_data_error.h"

namespace blockrelay {
namespace {

constexpr const char* kIndexSuffix = "/index.sqlite";

/// Creates the directory if necessary.
std::shared_ptr<void> lock_directory(FileSystem& file_system, const std::string& path,
                                     std::string_view description) {
  if (file_system.create_directory(path)) file_system.sync_directory(path + "/..");
  if (std::shared_ptr<void> lock = file_system.lock_directory(path)) return lock;
  throw StorageError(
      fmt::format("{} {} is in use by another process", description, quote_text(path)));
}

bool has_index_file(FileSystem& file_system, const std::string& data_directory) {
  return !file_system.resolve_path(data_directory + kIndexSuffix).empty();
}

/// It may be a link or a mount that another data directory shares.
std::shared_ptr<void> lock_block_directory(FileSystem& file_system,
                                           const std::string& data_directory) {
  const std::string path = data_directory + "/blocks";
  if (file_system.resolve_path(path).empty() && !has_index_file(file_system, data_directory)) {
    BlockDirectoryBinding::remove_mount_file(file_system, data_directory);
  }
  return lock_directory(file_system, path, "block directory");
}

}  // namespace

struct DiskBlockStore::State {
  State(const std::string& path, FileSystem& file_system, std::uint64_t initial_log_sequence)
      : directory_lock(lock_directory(file_system, path, "data directory")),
        block_directory_lock(lock_block_directory(file_system, path)),
        binding(file_system, path, path + "/blocks", has_index_file(file_system, path)),
        reserve(file_system, path + "/reserved-space"),
        log_files(file_system, path, write_meter, initial_log_sequence),
        directory(file_system, path + "/blocks", write_meter),
        generation(file_system, path, path + "/blocks") {}

  /// Calls a member function of the block's BlockContents.
  auto read_block_file(const BlockId& block_id, auto read_function, auto... arguments) {
    try {
      return std::invoke(read_function, directory.open_block(block_id), arguments...);
    } catch (const UnreadableDataError& error) {
      directory.close_block(block_id);
      throw DamagedBlockError(error.what());
    } catch (const DamagedBlockError&) {
      directory.close_block(block_id);
      throw;
    }
  }

  void load_reference_files() {
    try {
      directory.load_reference_files(log_files);
    } catch (const UnreadableDataError& error) {
      throw StorageError(fmt::format("{}; {}", error.what(), kUnreadableFileAdvice));
    } catch (const std::bad_alloc&) {
      throw StorageError(fmt::format("the memory limit is too low to load blocks/*.references; {}",
                                     kUnreadableFileAdvice));
    }
  }

  /// A crash has interrupted the removal of these.
  void remove_unresolved_garbage() {
    for (const BlockId& block_id : directory.list_unresolved_blocks()) {
      const std::optional<StoredBlock> entry = reader->find_entry(block_id);
      if (entry && (entry->availability == Availability::kPruned ||
                    entry->availability == Availability::kRejected))
        garbage_files.remove_block(block_id);
    }
  }

  void commit_decision(const std::function<void(IndexUpdater&)>& update) {
    reserve.run_with_reserve(
        [&] { writer->update_index(IndexWriter::UpdateKind::kDecision, update); });
  }

  /// For a decision after which deleted blocks can be saved again, which no removal may follow.
  void commit_undo(const std::function<void(IndexUpdater&)>& update) {
    const std::lock_guard lock(garbage_mutex);
    remove_garbage_files();
    commit_decision(update);
    generation.end_generation();
    try {
      garbage_files.cancel_obsolete_removals(*reader);
      generation.write_generation(*writer, *reader);
    } catch (const StorageError&) {
      // The undo has taken effect. The next save repeats the write and reports the error.
    }
  }

  void remove_garbage_files() {
    for (; !garbage_ids.empty(); garbage_ids.pop_back()) {
      garbage_files.remove_block(garbage_ids.back());
    }
  }

  /// No block may be saved without the files that protect it from a later start-up, nor take the
  /// space that decisions need on a full disk.
  void prepare_save() {
    binding.write_files();
    writer->allocate_spare_space();
    reserve.allocate_space();
    generation.write_generation(*writer, *reader);
  }

  /// A failure must not fail the commit, which may have other blocks.
  void discard_file(const BlockId& block_id) {
    const std::lock_guard lock(discard_mutex);
    discarded_files.remove_block(block_id);
  }

  /// Must precede each write of the block's file.
  void cancel_discard(const BlockId& block_id) {
    const std::lock_guard lock(discard_mutex);
    discarded_files.cancel_removal(block_id);
  }

  void retry_discards() {
    const std::lock_guard lock(discard_mutex);
    discarded_files.retry_removals();
  }

  const std::shared_ptr<void> directory_lock;
  const std::shared_ptr<void> block_directory_lock;
  BlockDirectoryBinding binding;
  SpaceReserve reserve;
  WriteMeter write_meter{[] { return std::chrono::steady_clock::now(); }};
  PoolLogFiles log_files;
  BlockDirectory directory;
  IndexGeneration generation;
  std::optional<IndexWriter> writer;
  std::optional<IndexReader> reader;
  /// The blocks whose files were missing at start-up.
  std::vector<BlockReference> missing_blocks;
  std::mutex garbage_mutex;
  /// Deleted in the index, but not yet in the directory. After a crash, start-up removes them.
  std::vector<BlockId> garbage_ids;
  GarbageFiles garbage_files{directory};
  /// Separate from garbage_mutex, so that no save waits for the removals of a prune.
  std::mutex discard_mutex;
  /// The files of saves that ended without a held block.
  GarbageFiles discarded_files{directory};
  std::optional<DiskPoolLog> pool_log;
};

DiskBlockStore::DiskBlockStore(const DiskStoreOptions& options, FileSystem& file_system)
    : state_(
          std::make_unique<State>(options.data_directory, file_system,
                                  options.initial_log_sequence.value_or(
                                      std::chrono::system_clock::now().time_since_epoch() / 1ns))) {
  State& state = *state_;
  const std::string index_path = options.data_directory + kIndexSuffix;
  const std::uint64_t event_epoch =
      options.event_epoch ? *options.event_epoch : generate_random_integer();
  state.reserve.run_with_reserve([&] {
    state.reader.reset();
    state.writer.reset();
    state.writer.emplace(file_system, index_path, options.chain_id, event_epoch);
    file_system.sync_directory(options.data_directory);
    state.reader.emplace(index_path, file_system.get_sqlite_vfs_name());
    state.generation.load_generations(*state.reader, event_epoch);
    state.load_reference_files();
    state.missing_blocks = recover_blocks(state.directory, state.generation, state.garbage_files,
                                          *state.writer, *state.reader);
    state.remove_unresolved_garbage();
  });
  state.pool_log.emplace(DiskPoolLog::Dependencies{
      .files = state.log_files,
      .directory = state.directory,
      .pool = options.pool,
      .mode = options.pool_log_mode,
      .get_write_rate =
          [&state, rate = options.write_rate] {
            return rate ? rate : state.write_meter.get_write_rate();
          },
      .prepare_save = std::bind_front(&State::prepare_save, &state),
      .prepare_adoption = std::bind_front(&State::cancel_discard, &state)});
  try {
    state.prepare_save();
    state.directory.create_temporary_files();
  } catch (const StorageError&) {
    // The node must start on a full disk. write_block repeats both steps and reports the error.
  }
}

DiskBlockStore::~DiskBlockStore() = default;

StoredState DiskBlockStore::load_state(std::size_t max_event_count) {
  StoredState stored_state = state_->reader->load_state(max_event_count);
  // A restart of the engine calls this again, after blocks may have been replaced or deleted.
  for (const BlockReference& block : state_->missing_blocks) {
    if (state_->reader->has_contents(block.block_id) &&
        !state_->directory.has_block_file(block.block_id)) {
      stored_state.damaged_blocks.push_back(block);
    }
  }
  return stored_state;
}

IndexTotals DiskBlockStore::get_totals() { return state_->writer->get_totals(); }

ProducerUsage DiskBlockStore::get_producer_usage(const PublicKey& producer_key) {
  return state_->writer->get_producer_usage(producer_key);
}

std::uint64_t DiskBlockStore::read_available_bytes() {
  return state_->directory.read_available_bytes();
}

void DiskBlockStore::write_block(const BlockPtr& block) {
  // This may be the retry of a save that failed before it adopted its early write.
  remove_abandoned_writes();
  state_->prepare_save();
  state_->cancel_discard(block->block_id);
  state_->directory.write_block(*block);
}

std::shared_ptr<EarlyWrite> DiskBlockStore::begin_early_write() {
  return state_->directory.begin_early_write([this] { state_->prepare_save(); });
}

void DiskBlockStore::finish_early_write(const BlockPtr& block, EarlyWrite& early_write,
                                        std::span<const ListExtent> extents) {
  state_->prepare_save();
  state_->cancel_discard(block->block_id);
  state_->directory.finish_early_write(*block, early_write, extents);
}

void DiskBlockStore::remove_abandoned_writes() { state_->directory.remove_abandoned_writes(); }

PoolLog* DiskBlockStore::get_pool_log() { return &*state_->pool_log; }

void DiskBlockStore::write_deferred_blocks() {
  PoolLog& log = *get_pool_log();
  while (log.get_status().next_deferred_bytes > 0) log.write_deferred_part(kMaxListBytes);
}

void DiskBlockStore::append_events(std::span<const BlockEvent> events,
                                   std::span<const SignedHeader> headers) {
  std::vector<BlockId> unused_ids;
  using enum IndexWriter::UpdateKind;
  state_->writer->update_index(events.empty() ? kRecord : kSave, [&](IndexUpdater& updater) {
    unused_ids = updater.append_events(events, headers);
  });
  for (const BlockId& block_id : unused_ids) state_->discard_file(block_id);
  try {
    state_->retry_discards();
  } catch (const StorageError&) {
    // collect_garbage reports the error.
  }
}

void DiskBlockStore::discard_block(const BlockId& block_id) {
  if (!state_->reader->has_contents(block_id)) state_->discard_file(block_id);
}

void DiskBlockStore::set_head(const BlockId& head_id, const std::optional<BlockId>& finalized_id) {
  state_->commit_decision([&](IndexUpdater& updater) { updater.set_head(head_id, finalized_id); });
}

void DiskBlockStore::reject_block(const BlockId& block_id) {
  state_->commit_decision([&](IndexUpdater& updater) { updater.reject_block(block_id); });
  state_->generation.append_rejection(*state_->writer, *state_->reader, block_id);
}

void DiskBlockStore::undo_rejection(const BlockId& block_id) {
  const std::optional<StoredBlock> entry = find_entry(block_id);
  const auto update = [&](IndexUpdater& updater) { updater.undo_rejection(block_id); };
  if (entry && entry->availability == Availability::kRejected) return state_->commit_undo(update);
  state_->commit_decision(update);
}

void DiskBlockStore::set_prune_height(std::uint64_t below_height) {
  state_->reader->record_prune_height(get_totals().prune_height);
  const auto update = [&](IndexUpdater& updater) { updater.set_prune_height(below_height); };
  if (below_height < get_totals().prune_height) return state_->commit_undo(update);
  state_->commit_decision(update);
}

void DiskBlockStore::set_root(const BlockReference& root) {
  const auto update = [&](IndexUpdater& updater) { updater.set_root(root); };
  // The new root may descend from a rejected block.
  if (root.height > get_totals().root.height) return state_->commit_undo(update);
  state_->commit_decision(update);
}

bool DiskBlockStore::collect_garbage() {
  State& state = *state_;
  const std::lock_guard lock(state.garbage_mutex);
  if (state.garbage_ids.empty()) {
    std::vector<BlockId> block_ids;
    state.commit_decision([&](IndexUpdater& updater) { block_ids = updater.release_garbage(); });
    if (block_ids.empty()) {
      state.garbage_files.retry_removals();
      state.retry_discards();
      return false;
    }
    state.garbage_ids = std::move(block_ids);
  }
  state.remove_garbage_files();
  return true;
}

void DiskBlockStore::write_record(std::string_view name, ByteSpan value) {
  const auto write_value = [&] { state_->writer->write_record(name, value); };
  // The start fails without this record, and a node that cannot start cannot prune.
  if (name == kConfirmedCheckpointRecord) return state_->reserve.run_with_reserve(write_value);
  write_value();
}

std::optional<StoredBlock> DiskBlockStore::find_entry(const BlockId& block_id) {
  return state_->reader->find_entry(block_id);
}

std::vector<StoredBlock> DiskBlockStore::find_waiting_children(const BlockId& parent_id,
                                                               std::size_t max_count) {
  return state_->reader->find_waiting_children(parent_id, max_count);
}

std::vector<StoredBlock> DiskBlockStore::find_due_blocks(std::size_t max_count) {
  return state_->reader->find_due_blocks(max_count);
}

std::vector<StoredBlock> DiskBlockStore::find_waiting_blocks(std::uint64_t min_height,
                                                             std::size_t max_count) {
  return state_->reader->find_waiting_blocks(min_height, max_count);
}

std::optional<SignedHeader> DiskBlockStore::find_header(const BlockId& block_id) {
  return state_->reader->find_header(block_id);
}

std::uint64_t DiskBlockStore::find_pending_height(std::uint64_t entry_count) {
  return state_->reader->find_pending_height(entry_count);
}

std::vector<SignedHeader> DiskBlockStore::find_headers_at_height(std::uint64_t height) {
  return state_->reader->find_headers_at_height(height);
}

LogPage DiskBlockStore::read_header_log(const LogCursor& cursor, const LogCursor& end,
                                        std::size_t max_entry_count, std::uint64_t min_height) {
  return state_->reader->read_header_log(cursor, end, max_entry_count, min_height);
}

LogPage DiskBlockStore::read_log(const LogCursor& cursor, const LogCursor& end,
                                 std::size_t max_entry_count) {
  return state_->reader->read_log(cursor, end, max_entry_count);
}

SignedHeader DiskBlockStore::read_header(const BlockId& block_id) {
  std::optional<IndexedBlock> block = find_block(block_id);
  if (block && block->signed_header) return std::move(*block->signed_header);
  throw DamagedBlockError(
      fmt::format("block {} is {}", to_hex(block_id), block ? "pruned or rejected" : "not held"));
}

std::vector<Hash> DiskBlockStore::read_chunk_roots(const BlockId& block_id) {
  return state_->read_block_file(block_id, &BlockContents::get_chunk_roots);
}

Bytes DiskBlockStore::read_chunk(const BlockId& block_id, std::size_t chunk_index) {
  return state_->read_block_file(block_id, &BlockContents::read_chunk, chunk_index);
}

BlockPtr DiskBlockStore::read_block(const BlockId& block_id) {
  return state_->read_block_file(block_id, &BlockContents::read_block);
}

SharedBytes DiskBlockStore::read_transaction_list(const BlockId& block_id, std::size_t offset,
                                                  std::size_t max_bytes) {
  return state_->read_block_file(block_id, &BlockContents::read_list, offset, max_bytes);
}

std::vector<std::uint32_t> DiskBlockStore::read_chunk_offsets(const BlockId& block_id) {
  return state_->read_block_file(block_id, &BlockContents::get_chunk_offsets);
}

std::optional<IndexedBlock> DiskBlockStore::find_block(const BlockId& block_id) {
  return state_->reader->find_block(block_id);
}

std::vector<IndexedBlock> DiskBlockStore::find_blocks_at_height(std::uint64_t height) {
  return state_->reader->find_blocks_at_height(height);
}

std::vector<IndexedBlock> DiskBlockStore::find_side_blocks(std::uint64_t after_held_sequence,
                                                           std::size_t max_count) {
  return state_->reader->find_side_blocks(after_held_sequence, max_count);
}

std::vector<IndexedBlock> DiskBlockStore::find_blocks_by_extra(ByteSpan extra,
                                                               std::uint64_t after_held_sequence,
                                                               std::size_t max_count) {
  return state_->reader->find_blocks_by_extra(extra, after_held_sequence, max_count);
}

std::optional<EventCursor> DiskBlockStore::find_event_cursor(std::string_view event_id) {
  return state_->reader->find_event_cursor(event_id);
}

EventPage DiskBlockStore::read_events(EventCursor cursor, std::uint64_t from_height) {
  return state_->reader->read_events(cursor, from_height);
}

}  // namespace blockrelay
