#include "storage/disk_block_store.h"

#include <algorithm>
#include <atomic>

#include <fmt/core.h>

#include "crypto/random.h"
#include "storage/recovery.h"
#include "storage/space_reserve.h"
#include "storage/unreadable_data_error.h"

namespace blockrelay {
namespace {

std::shared_ptr<void> lock_data_directory(FileSystem& file_system, const std::string& path) {
  if (file_system.create_directory(path)) file_system.sync_directory(path + "/..");
  if (std::shared_ptr<void> lock = file_system.lock_directory(path)) return lock;
  throw StorageError(
      fmt::format("data directory {} is in use by another process", quote_text(path)));
}

}  // namespace

struct DiskBlockStore::State {
  State(const std::string& path, FileSystem& file_system)
      : directory_lock(lock_data_directory(file_system, path)),
        reserve(file_system, path + "/reserved-space"),
        directory(file_system, path + "/blocks") {}

  /// A save that runs concurrently with a prune can create a file that the prune does not see.
  void remove_if_pruned(const SignedHeader& block) {
    if (block.header.height < prune_height) directory.remove_block(block.block_id);
  }

  /// Calls a member function of the block's BlockFileReader.
  auto read_block_file(const BlockId& block_id, auto read_function, auto... arguments) {
    try {
      return std::invoke(read_function, directory.open_block(block_id), arguments...);
    } catch (const UnreadableDataError& error) {
      throw DamagedBlockError(error.what());
    }
  }

  void set_totals(const IndexTotals& new_totals) {
    const std::lock_guard lock(totals_mutex);
    totals = new_totals;
  }

  const std::shared_ptr<void> directory_lock;
  SpaceReserve reserve;
  BlockDirectory directory;
  std::mutex writer_mutex;
  std::optional<IndexWriter> writer;
  std::optional<IndexReader> reader;
  /// The blocks whose files were missing at start-up.
  std::vector<BlockReference> missing_blocks;
  std::atomic<std::uint64_t> prune_height = 0;
  std::mutex totals_mutex;
  IndexTotals totals;
};

DiskBlockStore::DiskBlockStore(const DiskStoreOptions& options, FileSystem& file_system)
    : state_(std::make_unique<State>(options.data_directory, file_system)) {
  State& state = *state_;
  const std::string index_path = options.data_directory + "/index.sqlite";
  state.reserve.run_with_reserve([&] {
    state.reader.reset();
    state.writer.reset();
    recover_write_ahead_log(file_system, index_path);
    state.writer.emplace(index_path, file_system.get_sqlite_vfs_name(), options.chain_id,
                         options.event_epoch ? *options.event_epoch : generate_random_integer());
    file_system.sync_directory(options.data_directory);
    state.reader.emplace(index_path, file_system.get_sqlite_vfs_name());
    state.missing_blocks = recover_blocks(state.directory, *state.writer, *state.reader);
  });
  state.prune_height = state.writer->read_prune_height();
  state.totals = state.writer->read_totals();
  try {
    state.reserve.allocate_space();
    state.directory.create_temporary_files();
  } catch (const StorageError&) {
    // The node must start on a full disk. write_block repeats both steps and reports the error.
  }
}

DiskBlockStore::~DiskBlockStore() = default;

StoredState DiskBlockStore::load_state(std::size_t max_event_count) {
  StoredState stored_state = state_->reader->load_state(max_event_count);
  stored_state.damaged_blocks = state_->missing_blocks;
  return stored_state;
}

IndexTotals DiskBlockStore::get_totals() {
  const std::lock_guard lock(state_->totals_mutex);
  return state_->totals;
}

void DiskBlockStore::write_block(const BlockPtr& block) {
  state_->reserve.allocate_space();
  state_->directory.write_block(*block);
  state_->remove_if_pruned(*block);
}

void DiskBlockStore::append_events(std::span<const BlockEvent> events,
                                   std::span<const SignedHeader> held_headers) {
  const std::lock_guard lock(state_->writer_mutex);
  for (const SignedHeader& header : held_headers) state_->remove_if_pruned(header);
  state_->set_totals(state_->writer->append_events(events, held_headers));
}

void DiskBlockStore::prune_blocks(std::uint64_t below_height) {
  State& state = *state_;
  const std::lock_guard lock(state.writer_mutex);
  state.reserve.run_with_reserve([&] {
    state.set_totals(state.writer->raise_prune_height(below_height));
    state.prune_height = state.writer->read_prune_height();
    finish_pruning(state.directory, *state.writer);
  });
}

void DiskBlockStore::write_record(std::string_view name, ByteSpan value) {
  const std::lock_guard lock(state_->writer_mutex);
  state_->writer->write_record(name, value);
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

LogPage DiskBlockStore::read_log(const LogCursor& cursor, const LogCursor& end,
                                 std::size_t max_entry_count) {
  return state_->reader->read_log(cursor, end, max_entry_count);
}

SignedHeader DiskBlockStore::read_header(const BlockId& block_id) {
  std::optional<IndexedBlock> block = find_block(block_id);
  if (block && block->signed_header) return std::move(*block->signed_header);
  throw DamagedBlockError(
      fmt::format("block {} is {}", to_hex(block_id), block ? "pruned" : "not held"));
}

std::vector<Hash> DiskBlockStore::read_chunk_roots(const BlockId& block_id) {
  return state_->read_block_file(block_id, &BlockFileReader::get_chunk_roots);
}

Bytes DiskBlockStore::read_chunk(const BlockId& block_id, std::size_t chunk_index) {
  return state_->read_block_file(block_id, &BlockFileReader::read_chunk, chunk_index);
}

BlockPtr DiskBlockStore::read_block(const BlockId& block_id) {
  return state_->read_block_file(block_id, &BlockFileReader::read_block);
}

SharedBytes DiskBlockStore::read_transaction_list(const BlockId& block_id, std::size_t offset,
                                                  std::size_t max_bytes) {
  return state_->read_block_file(block_id, &BlockFileReader::read_list, offset, max_bytes);
}

std::optional<IndexedBlock> DiskBlockStore::find_block(const BlockId& block_id) {
  return state_->reader->find_block(block_id);
}

std::vector<IndexedBlock> DiskBlockStore::find_blocks_at_height(std::uint64_t height) {
  return state_->reader->find_blocks_at_height(height);
}

std::optional<EventCursor> DiskBlockStore::find_event_cursor(std::string_view event_id) {
  return state_->reader->find_event_cursor(event_id);
}

EventPage DiskBlockStore::read_events(EventCursor cursor, std::uint64_t from_height) {
  return state_->reader->read_events(cursor, from_height);
}

}  // namespace blockrelay
