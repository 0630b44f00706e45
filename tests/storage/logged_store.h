// A store with a pool and its log on a simulated disk.
#pragma once

#include "block/transaction_list.h"
#include "testnet/disk/memory_file_system.h"
#include "tests/storage/store_helpers.h"

namespace blockrelay {

struct LoggedStore {
  explicit LoggedStore(std::uint64_t seed = 1, PoolLogMode log_mode = PoolLogMode::kOn,
                       double disk_write_rate = 125e6)
      : disk(seed), mode(log_mode), write_rate(disk_write_rate) {
    open_store();
  }

  void open_store() {
    store.reset();
    pool.emplace(max_pool_bytes);
    DiskStoreOptions options = make_store_options();
    options.pool = &*pool;
    options.pool_log_mode = mode;
    options.write_rate = write_rate;
    if (initial_sequence) options.initial_log_sequence = *initial_sequence;
    store.emplace(options, disk);
  }

  void restart(bool loses_power = true) {
    loses_power ? disk.lose_power() : disk.crash_process();
    store.reset();
    disk.restart();
    disk.schedule_io_error(UINT32_MAX);  // Replaces an error that no operation has reached.
    open_store();
  }

  PoolLog& get_log() { return *store->get_pool_log(); }

  /// Omits every miss_interval-th transaction.
  void fill_pool(const Block& block, std::size_t miss_interval = 20) {
    Bytes list;
    for (std::size_t index = 0; index < block.body.get_transaction_count(); ++index) {
      if ((index + 1) % miss_interval != 0)
        append_transaction(list, block.body.get_transaction(index));
    }
    pool->add_transactions(list);
  }

  void log_pool(std::size_t frame_bytes = 20'000) {
    while (get_log().estimate_unlogged_bytes() > 0 && !get_log().get_status().is_log_full)
      get_log().append_transactions(frame_bytes);
  }

  void restore_pool() {
    while (get_log().get_status().restorable_bytes > 0) get_log().restore_transactions();
  }

  /// Returns the bytes that the lookup has announced.
  std::size_t hold_by_references(const BlockPtr& block) {
    const auto write = get_log().begin_reference_write();
    const std::size_t byte_count = write->find_references({block, &block->body}, 0);
    write->finish_file(block);
    store->append_events(std::array{make_event(BlockState::kHeld, *block),
                                    make_event(BlockState::kDelivered, *block)},
                         std::array<SignedHeader, 1>{*block});
    return byte_count;
  }

  std::vector<std::string> list_paths(std::string_view suffix) {
    std::vector<std::string> paths;
    for (const std::string directory : {"/data/blocks", "/data/pool"}) {
      if (disk.resolve_path(directory).empty()) continue;
      disk.visit_directory(directory, [&](std::string_view name) {
        if (name.ends_with(suffix)) paths.push_back(directory + "/" + std::string(name));
      });
    }
    std::ranges::sort(paths);
    return paths;
  }

  MemoryFileSystem disk;
  PoolLogMode mode;
  double write_rate;
  std::optional<std::uint64_t> initial_sequence = 1;
  std::size_t max_pool_bytes = 1 << 30;
  std::optional<TransactionPool> pool;
  std::optional<DiskBlockStore> store;
};

}  // namespace blockrelay
