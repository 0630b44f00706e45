// The store, including SQLite, on a simulated disk that fails at each operation in turn.
#include "testnet/disk/memory_file_system.h"
#include "tests/storage/store_helpers.h"
#include "tests/support/errors.h"

namespace blockrelay {
namespace {

/// A store together with everything that it has confirmed or reported, which no fault may revoke.
class CheckedStore {
 public:
  explicit CheckedStore(std::uint64_t seed) : disk(seed) {}

  /// Creates the store if necessary, saves, replaces and prunes. Returns false after an error.
  bool run_workload() {
    try {
      if (!store) open_store();
      for (const BlockPtr& block : get_chain()) {
        save_block(*store, block);
        block_count_ = std::max<std::size_t>(block_count_, block->header.height);
        if (block->header.height != 3) continue;
        store->write_record("producers", Bytes{1});
        has_record_ = true;
        store->write_block(block);
        prune_store(*store, 3);
        prune_height_ = 3;
      }
      return true;
    } catch (const StorageError&) {
      return false;
    }
  }

  void open_store() {
    DiskStoreOptions options = make_store_options();
    options.compaction_margin_bytes = compaction_margin_bytes;
    store.emplace(options, disk);
  }

  Bytes read_first_log_frame() {
    Bytes frame(get_frame_bytes(0));
    disk.open_file(CommitLog(disk, "/data/blocks", 0).get_path(), OpenMode::kRead)
        ->read_bytes(0, frame);
    return frame;
  }

  void restart_host(bool loses_power) {
    loses_power ? disk.lose_power() : disk.crash_process();
    store.reset();
    disk.restart();
  }

  /// Checks the store against the earlier observations, and adds the current state to them.
  void check_store() {
    if (!store) open_store();
    prune_store(*store, 0);  // Completes an interrupted prune, as the engine does.
    const StoredState state = store->load_state(0);
    ASSERT_GE(state.totals.log_end.entry_count, block_count_);
    ASSERT_GE(state.totals.prune_height, prune_height_);
    ASSERT_TRUE(state.records.contains("producers") || !has_record_);
    ASSERT_TRUE(state.damaged_blocks.empty());
    std::vector<BlockEvent> expected_events;
    std::vector<BlockReference> expected_log;
    for (std::size_t index = 0; index < state.totals.log_end.entry_count; ++index) {
      const BlockPtr& block = get_chain()[index];
      const bool is_delivered =
          store->find_entry(block->block_id).value().state == BlockState::kDelivered;
      if (block->header.height < state.totals.prune_height) continue;
      ASSERT_TRUE(has_intact_block(*store, block));
      expected_log.push_back(get_block_reference(*block));
      expected_events.push_back(make_event(BlockState::kHeld, *block));
      if (is_delivered) expected_events.push_back(make_event(BlockState::kDelivered, *block));
    }
    ASSERT_TRUE(read_whole_log(*store) == expected_log);
    ASSERT_TRUE(store->get_totals() == state.totals);
    ASSERT_EQ(state.totals.held_count, expected_log.size());
    ASSERT_EQ(state.totals.waiting_count, 2 * expected_log.size() - expected_events.size());
    const std::vector<LoggedEvent> events = read_all_events(*store);
    ASSERT_TRUE(expected_events == std::vector<BlockEvent>(events.begin(), events.end()));
    for (const LoggedEvent& event : events_) ASSERT_TRUE(store->find_event_cursor(event.event_id));
    events_.insert(events_.end(), events.begin(), events.end());
    block_count_ = state.totals.log_end.entry_count;
    prune_height_ = state.totals.prune_height;
    has_record_ = state.records.contains("producers");
  }

  /// Checks that the visible state is durable, that the workload can finish, and that it leaves
  /// exactly the two unpruned blocks on the disk.
  void check_recovery() {
    ASSERT_NO_FATAL_FAILURE(check_store());
    restart_host(/*loses_power=*/true);
    ASSERT_NO_FATAL_FAILURE(check_store());
    ASSERT_TRUE(run_workload());
    restart_host(/*loses_power=*/true);
    IndexFiles::remove_files(disk, "/data/index.sqlite");
    ASSERT_NO_FATAL_FAILURE(check_store());
    std::size_t nonempty_count = 0;
    disk.visit_directory("/data/blocks", [&](std::string_view name) {
      if (name.ends_with(".commits")) return;
      nonempty_count +=
          disk.open_file("/data/blocks/" + std::string(name), OpenMode::kRead)->get_size() > 0;
    });
    ASSERT_EQ(nonempty_count, 2U);
  }

  MemoryFileSystem disk;
  std::optional<DiskBlockStore> store;
  /// The workload then includes a compaction of several steps.
  std::uint64_t compaction_margin_bytes = 8 << 10;

 private:
  static const std::vector<BlockPtr>& get_chain() {
    static const std::vector<BlockPtr> chain = make_chain(4, 30);
    return chain;
  }

  std::size_t block_count_ = 0;
  std::uint64_t prune_height_ = 0;
  bool has_record_ = false;
  std::vector<LoggedEvent> events_;
};

/// Calls run_case with a new disk for each seed and each operation of the workload and shutdown.
void test_each_operation(std::size_t seed_count,
                         const std::function<void(CheckedStore&, std::uint64_t)>& run_case) {
  CheckedStore reference(0);
  reference.open_store();
  const Bytes first_frame = reference.read_first_log_frame();
  ASSERT_TRUE(reference.run_workload());
  ASSERT_NE(reference.read_first_log_frame(), first_frame) << "the workload had no compaction";
  reference.store.reset();
  for (const std::uint64_t seed : get_test_seeds(seed_count)) {
    for (std::uint64_t index = 0; index < reference.disk.get_operation_count(); ++index) {
      SCOPED_TRACE(describe_seed(seed) + ", operation " + std::to_string(index));
      CheckedStore node(seed * 10'000 + index);
      ASSERT_NO_FATAL_FAILURE(ASSERT_NO_THROW(run_case(node, index)));
      ASSERT_NO_FATAL_FAILURE(ASSERT_NO_THROW(node.check_recovery()));
    }
  }
}

void crash_workload(CheckedStore& node, std::uint64_t operation_index, bool loses_power) {
  node.disk.schedule_crash(operation_index);
  node.run_workload();
  node.store.reset();
  ASSERT_TRUE(node.disk.has_crashed());
  node.restart_host(loses_power);
}

void crash_each_recovery_operation(CheckedStore& node, std::uint64_t seed) {
  std::uint64_t crash_count = 0;
  for (;; ++crash_count) {
    node.disk.schedule_crash(crash_count);
    try {
      node.open_store();
    } catch (const StorageError&) {
      if (!node.disk.has_crashed()) throw;
    }
    const bool has_crashed = node.disk.has_crashed();
    node.restart_host(/*loses_power=*/(seed + crash_count) % 3 != 0);
    if (!has_crashed) break;
  }
  ASSERT_GT(crash_count, 0U);
}

TEST(DiskFault, SurvivesPowerLossAtEachOperation) {
  test_each_operation(3, [](CheckedStore& node, std::uint64_t index) {
    crash_workload(node, index, /*loses_power=*/true);
  });
}

TEST(DiskFault, StateReportedAfterAProcessCrashSurvivesPowerLoss) {
  test_each_operation(2, [](CheckedStore& node, std::uint64_t index) {
    crash_workload(node, index, /*loses_power=*/false);
  });
}

TEST(DiskFault, SurvivesRepeatedCrashesAtEachOperationOfRecovery) {
  test_each_operation(1, [](CheckedStore& node, std::uint64_t index) {
    crash_workload(node, index, /*loses_power=*/true);
    crash_each_recovery_operation(node, index);
  });
}

TEST(DiskFault, RetrySucceedsAfterAnIoErrorAtEachOperation) {
  test_each_operation(1, [](CheckedStore& node, std::uint64_t index) {
    node.disk.schedule_io_error(index);
    if (node.run_workload()) {
      node.store.reset();
    } else {
      node.check_store();
      ASSERT_TRUE(node.run_workload());
    }
    ASSERT_GT(node.disk.get_operation_count(), index);
  });
}

void fail_operation_and_restart(CheckedStore& node, std::uint64_t operation_index) {
  node.disk.schedule_io_error(operation_index);
  if (node.run_workload()) node.store.reset();
  ASSERT_GT(node.disk.get_operation_count(), operation_index);
  node.restart_host(/*loses_power=*/false);
}

TEST(DiskFault, StateReportedAfterAnIoErrorAndARestartSurvivesPowerLoss) {
  test_each_operation(1, fail_operation_and_restart);
}

TEST(DiskFault, SurvivesCrashesDuringRecoveryFromAnIoError) {
  test_each_operation(1, [](CheckedStore& node, std::uint64_t index) {
    fail_operation_and_restart(node, index);
    crash_each_recovery_operation(node, index);
  });
}

TEST(DiskFault, ReportsNothingWhileSyncFails) {
  MemoryFileSystem disk(1);
  DiskBlockStore store(make_store_options(), disk);
  const std::vector<BlockPtr> chain = make_chain(2, 10);
  store.write_block(chain[0]);
  disk.set_sync_failure(true);
  EXPECT_TRUE(throws_error<StorageError>([&] { store.write_block(chain[1]); }, "Input/output"));
  EXPECT_THROW(store.append_events(std::array{make_event(BlockState::kHeld, *chain[0])},
                                   std::vector<SignedHeader>{*chain[0]}),
               StorageError);
  EXPECT_TRUE(read_all_events(store).empty());
  disk.set_sync_failure(false);
  save_block(store, chain[0]);
  EXPECT_EQ(read_all_events(store).size(), 2U);
}

TEST(DiskFault, FullDiskAllowsReadsRestartAndPruning) {
  const std::vector<BlockPtr> chain = make_chain(5, 2'000);
  for (const bool restarts : {false, true}) {
    CheckedStore node(1);
    node.open_store();
    for (const BlockPtr& block : std::span(chain).first(4)) save_block(*node.store, block);
    node.disk.set_capacity(node.disk.get_used_bytes());
    if (restarts) {
      node.restart_host(/*loses_power=*/false);
      node.open_store();
    }
    EXPECT_TRUE(throws_error<StorageError>([&] { save_block(*node.store, chain[4]); }, "No space"));
    EXPECT_FALSE(node.store->find_block(chain[4]->block_id));
    EXPECT_TRUE(has_intact_block(*node.store, chain[3]));
    prune_store(*node.store, 4);
    save_block(*node.store, chain[4]);
    EXPECT_TRUE(has_intact_block(*node.store, chain[4]));
  }
}

TEST(SimulatedDisk, SaveTakesTwoSyncsEvenAfterARestartWithACompactionDue) {
  MemoryFileSystem disk(1);
  DiskStoreOptions options = make_store_options();
  options.compaction_margin_bytes = 64 << 10;
  DiskBlockStore(options, disk).write_record("name", Bytes(options.compaction_margin_bytes));
  DiskBlockStore store(options, disk);
  const std::uint64_t initial_sync_count = disk.get_sync_count();
  for (const BlockPtr& block : make_chain(10, 5)) save_block(store, block);
  EXPECT_EQ(disk.get_sync_count() - initial_sync_count, 20U);
}

TEST(SimulatedDisk, LogSpanningCheckpointsAndPagesSurvivesPowerLoss) {
  CheckedStore node(1);
  node.compaction_margin_bytes = 256 << 10;
  node.open_store();
  const std::vector<BlockPtr> chain = make_chain(600, 1);
  for (const BlockPtr& block : chain) save_block(*node.store, block);
  node.restart_host(/*loses_power=*/true);
  node.open_store();
  for (const BlockPtr& block : chain) ASSERT_TRUE(has_intact_block(*node.store, block));
  EXPECT_EQ(read_all_events(*node.store).size(), 1'200U);
  EXPECT_EQ(read_all_events(*node.store, 0, /*from_height=*/591).size(), 20U);
}

TEST(SimulatedDisk, PowerLossDropsTearsOrKeepsUnsyncedChanges) {
  std::map<std::size_t, int> count_by_kept_bytes;
  int lost_entry_count = 0;
  for (std::uint64_t seed = 0; seed < 50; ++seed) {
    MemoryFileSystem disk(seed);
    disk.create_directory("/data");
    disk.open_file("/data/old", OpenMode::kReadWrite)->write_bytes(0, Bytes(1'024, 1));
    disk.open_file("/data/old", OpenMode::kReadWrite)->sync_data();
    disk.sync_directory("/data");
    disk.open_file("/data/old", OpenMode::kReadWrite)->write_bytes(0, Bytes(1'024, 2));
    disk.open_file("/data/new", OpenMode::kReadWrite)->sync_data();
    disk.lose_power();
    disk.restart();
    Bytes contents(1'024);
    disk.open_file("/data/old", OpenMode::kRead)->read_bytes(0, contents);
    ++count_by_kept_bytes[std::ranges::count(contents, 2)];
    lost_entry_count += !disk.open_file("/data/new", OpenMode::kRead);
  }
  EXPECT_EQ(count_by_kept_bytes.size(), 3U);
  EXPECT_GT(lost_entry_count, 0);
  EXPECT_LT(lost_entry_count, 50);
}

}  // namespace
}  // namespace blockrelay
