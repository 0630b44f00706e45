// The commit log as the only record: rebuilds, restores, damage, compaction and repairs.
#include "index/producer_set.h"
#include "index/records.h"
#include "storage/store_repair.h"
#include "testnet/disk/memory_file_system.h"
#include "tests/storage/store_helpers.h"
#include "tests/support/errors.h"

namespace blockrelay {
namespace {

using FileContents = std::map<std::string, Bytes>;

class CommitLogTest : public testing::Test {
 protected:
  CommitLogTest() { open_store(); }

  void open_store() {
    DiskStoreOptions options = make_store_options();
    options.compaction_margin_bytes = margin_bytes;
    store.emplace(options, *disk);
  }

  /// Leaves a pruned, a stored and a rejected block, a head, a pending header and a record.
  void write_history() {
    store->set_checkpoint(get_genesis_reference());
    for (const BlockPtr& block : std::span(chain).first(3)) save_block(*store, block);
    store->append_events({}, std::array<SignedHeader, 1>{*chain[3]});
    store->set_head(chain[1]->block_id, chain[0]->block_id);
    store->reject_block(chain[2]->block_id);
    prune_store(*store, 2);
    store->write_record(kProducersRecord, Bytes{1});
    store->append_to_record(kProducersRecord, Bytes{2});
  }

  std::string get_log_path() { return CommitLog(*disk, "/data/blocks", 0).get_path(); }

  FileContents read_files(const std::vector<std::string>& paths) {
    FileContents files;
    for (const std::string& path : paths) {
      const auto file = disk->open_file(path, OpenMode::kRead);
      files[path].resize(file->get_size());
      file->read_bytes(0, files[path]);
    }
    return files;
  }
  FileContents read_index() { return read_files({"/data/index.sqlite", "/data/index.sqlite-wal"}); }

  void write_files(const FileContents& files) {
    store.reset();
    for (const auto& [path, contents] : files) {
      disk->remove_file(path);
      if (!contents.empty()) disk->open_file(path, OpenMode::kReadWrite)->write_bytes(0, contents);
    }
  }

  void delete_index() {
    store.reset();
    IndexFiles::remove_files(*disk, "/data/index.sqlite");
  }

  /// Returns the offset after each frame.
  std::vector<std::uint64_t> list_frame_ends() {
    const auto file = disk->open_file(get_log_path(), OpenMode::kRead);
    FrameReader reader(*file, kCommitLogMagic);
    std::vector<std::uint64_t> offsets{reader.get_writer().value().get_offset()};
    while (reader.read_frame()) offsets.push_back(reader.get_writer().value().get_offset());
    return offsets;
  }

  void flip_log_bit(std::uint64_t offset) {
    store.reset();
    const auto file = disk->open_file(get_log_path(), OpenMode::kReadWrite);
    Bytes byte(1);
    file->read_bytes(offset, byte);
    byte[0] ^= 1;
    file->write_bytes(offset, byte);
  }

  void copy_block_file(const BlockPtr& block) {
    const std::string path = "/data/blocks/" + to_hex(block->block_id) + ".block";
    write_block_file(*disk->open_file(path, OpenMode::kReadWrite), *block);
  }

  bool has_file(const BlockPtr& block) {
    return !disk->resolve_path("/data/blocks/" + to_hex(block->block_id) + ".block").empty();
  }

  testing::AssertionResult is_start_refused(const std::string& expected_text) {
    return throws_error<StorageError>([&] { open_store(); }, expected_text);
  }

  const std::vector<BlockPtr> chain = make_chain(6, 3);
  std::uint64_t margin_bytes = DiskStoreOptions().compaction_margin_bytes;
  std::optional<MemoryFileSystem> disk{1};
  std::optional<DiskBlockStore> store;
};

TEST_F(CommitLogTest, DeletedDamagedOrRestoredIndexChangesNothing) {
  const FileContents old_index = read_index();
  write_history();
  const StoreDump expected = dump_store(*store);
  ASSERT_EQ(expected.records.at("producers"), (Bytes{1, 2}));
  const std::vector<std::function<void()>> faults{
      [&] { delete_index(); }, [&] { write_files(old_index); },
      [&] {
        write_files({{"/data/index.sqlite", Bytes(10'000, 1)}});
      },
      [&] { write_files({*old_index.begin()}); }, [&] { write_files({*old_index.rbegin()}); }};
  for (const auto& apply_fault : faults) {
    apply_fault();
    open_store();
    EXPECT_TRUE(dump_store(*store) == expected);
    EXPECT_TRUE(has_intact_block(*store, chain[1]));
  }
}

TEST_F(CommitLogTest, IndexOfAnotherHistoryIsRebuilt) {
  const FileContents old_log = read_files({get_log_path()});
  write_history();
  const FileContents other_index = read_index();
  write_files(old_log);
  delete_index();
  open_store();
  for (const BlockPtr& block : chain) save_block(*store, block);
  const StoreDump expected = dump_store(*store);
  write_files(other_index);
  open_store();
  EXPECT_TRUE(dump_store(*store) == expected);
  EXPECT_TRUE(has_intact_block(*store, chain[0]));
}

TEST_F(CommitLogTest, TornCommitIsAbsentAndItsFileIsNotHeld) {
  write_history();
  const StoreDump expected = dump_store(*store);
  const FileContents index = read_index();
  const std::uint64_t offset = list_frame_ends().back();
  save_block(*store, chain[5]);
  const FileContents log = read_files({get_log_path()});
  for (const std::uint64_t sector_offset : {0, 512}) {
    write_files(log);
    write_files(index);
    disk->open_file(get_log_path(), OpenMode::kReadWrite)
        ->write_bytes(offset + sector_offset, Bytes(512));
    open_store();
    EXPECT_TRUE(dump_store(*store) == expected);
    EXPECT_EQ(store->count_unrecorded_files(), 1U);
    save_block(*store, chain[5]);
    EXPECT_EQ(store->count_unrecorded_files(), 0U);
    delete_index();
    open_store();
    EXPECT_TRUE(has_intact_block(*store, chain[5]));
  }
}

TEST_F(CommitLogTest, DamageInEachFrameIsRefusedAndRecoveredFromTheIndex) {
  write_history();
  const StoreDump expected = dump_store(*store);
  FileContents files = read_index();
  files.merge(read_files({get_log_path()}));
  std::uint64_t frame_offset = 0;
  for (const std::uint64_t frame_end : list_frame_ends()) {
    SCOPED_TRACE(frame_offset);
    write_files(files);
    flip_log_bit(std::exchange(frame_offset, frame_end) + 13);
    ASSERT_TRUE(is_start_refused("blockrelay recover"));
    recover_store("/data", *disk);
    delete_index();
    open_store();
    ASSERT_TRUE(dump_store(*store) == expected);
  }
}

TEST_F(CommitLogTest, DamageWithoutAnIndexLosesNoBlockAndReusesNoEventId) {
  for (const BlockPtr& block : std::span(chain).first(2)) save_block(*store, block);
  const std::uint64_t offset = list_frame_ends().back();
  for (const BlockPtr& block : std::span(chain).subspan(2)) save_block(*store, block);
  const std::vector<LoggedEvent> events = read_all_events(*store);
  flip_log_bit(offset);
  delete_index();
  ASSERT_TRUE(is_start_refused("is damaged"));
  recover_store("/data", *disk);
  open_store();
  for (const BlockPtr& block : chain) EXPECT_TRUE(has_intact_block(*store, block));
  EXPECT_TRUE(store->find_event_cursor(events[3].event_id));
  EXPECT_FALSE(store->find_event_cursor(events[4].event_id));
}

TEST_F(CommitLogTest, MissingLogFailsTheStartAndDeletesNothing) {
  write_history();
  const StoreDump expected = dump_store(*store);
  for (const bool has_index : {true, false}) {
    store.reset();
    disk->remove_file(get_log_path());
    if (!has_index) delete_index();
    for (int start_count = 0; start_count < 2; ++start_count)
      ASSERT_TRUE(is_start_refused("has no commit log"));
    recover_store("/data", *disk);
    open_store();
    EXPECT_EQ(dump_store(*store) == expected, has_index);
    EXPECT_TRUE(has_intact_block(*store, chain[1]));
  }
}

TEST_F(CommitLogTest, OlderLogDeletesNoBlockOfALaterUndo) {
  write_history();
  const FileContents old_log = read_files({get_log_path()});
  const auto undo_decisions = [&] {
    store->set_prune_height(0);
    store->undo_rejection(chain[2]->block_id);
  };
  undo_decisions();
  for (const BlockPtr& block : chain) save_block(*store, block);
  write_files(old_log);
  ASSERT_TRUE(is_start_refused("ends before the index"));
  delete_index();
  open_store();
  EXPECT_FALSE(store->collect_garbage());
  EXPECT_EQ(store->get_totals().held_count, 1U);
  EXPECT_EQ(store->count_unrecorded_files(), 5U);
  undo_decisions();
  store.reset();
  recover_store("/data", *disk);
  open_store();
  for (const BlockPtr& block : chain) EXPECT_TRUE(has_intact_block(*store, block));
}

TEST_F(CommitLogTest, OnlyANewPruneRemovesUnrecordedFiles) {
  write_history();
  for (const std::size_t index : {0, 2, 4, 5}) copy_block_file(chain[index]);
  open_store();
  EXPECT_FALSE(store->collect_garbage());
  EXPECT_EQ(store->count_unrecorded_files(), 4U);
  prune_store(*store, 6);
  for (const std::size_t index : {0, 2, 4, 5}) EXPECT_EQ(has_file(chain[index]), index == 5);
}

TEST_F(CommitLogTest, StartCompletesAnInterruptedRemoval) {
  write_history();
  store->set_prune_height(3);
  ASSERT_TRUE(store->collect_garbage());
  copy_block_file(chain[1]);  // A power loss has reverted the removal.
  open_store();
  EXPECT_FALSE(has_file(chain[1]));
}

TEST_F(CommitLogTest, RecoveryHoldsNoDescendantOfARejectedBlock) {
  write_history();
  for (const BlockPtr& block : chain) copy_block_file(block);
  const std::size_t event_count = read_all_events(*store).size();
  store.reset();
  recover_store("/data", *disk);
  open_store();
  EXPECT_EQ(read_all_events(*store).size(), event_count);
  EXPECT_EQ(store->find_entry(chain[5]->block_id).value().availability, Availability::kRejected);
}

TEST_F(CommitLogTest, FileOfAnInterruptedSaveIsHeldOrEndsWithTheNextPrune) {
  bool has_crashed = true;
  for (std::uint64_t index = 0; has_crashed; ++index) {
    SCOPED_TRACE(index);
    store.reset();
    disk.emplace(index);
    open_store();
    disk->schedule_crash(index / 3);
    try_storage_operation([&] { save_block(*store, chain[0]); });
    has_crashed = disk->has_crashed();
    index % 3 == 0 ? disk->crash_process() : disk->lose_power();
    store.reset();
    disk->restart();
    open_store();
    ASSERT_EQ(store->get_totals().held_count + store->count_unrecorded_files(),
              has_file(chain[0]) ? 1U : 0U);
    prune_store(*store, 2);
    ASSERT_FALSE(has_file(chain[0]));
  }
}

TEST_F(CommitLogTest, SecondLogIsRefused) {
  disk->open_file("/data/blocks/1.commits", OpenMode::kReadWrite);
  EXPECT_TRUE(is_start_refused("1.commits"));
}

TEST_F(CommitLogTest, CompactionBoundsTheLog) {
  margin_bytes = 32 << 10;
  open_store();
  const FileContents old_index = read_index();
  write_history();
  for (std::uint8_t value = 0; value < 100; ++value) {
    store->write_record(kCursorsRecord, Bytes(3'000, value));
    ASSERT_LT(list_frame_ends().back(), 4 * margin_bytes);
  }
  const StoreDump expected = dump_store(*store);
  write_files(old_index);
  open_store();
  EXPECT_TRUE(dump_store(*store) == expected);
}

TEST_F(CommitLogTest, FullDiskAllowsAPruneAfterAnyNumberOfOtherDecisions) {
  margin_bytes = 0;
  open_store();
  write_history();
  store->write_block(chain[1]);
  std::size_t head_count = 0;
  for (bool is_accepted = true; is_accepted; head_count += is_accepted) {
    // Another program takes all space, including that of the reserve.
    disk->remove_file("/data/reserved-space");
    disk->remove_file("/data/blocks/commits.new");
    disk->set_capacity(0);
    is_accepted =
        try_storage_operation([&] { store->set_head(chain[head_count % 2]->block_id, {}); });
  }
  EXPECT_GE(head_count, 500U);
  prune_store(*store, 3);
  EXPECT_FALSE(has_file(chain[1]));
  const StoreDump expected = dump_store(*store);
  disk->lose_power();
  store.reset();
  disk->restart();
  disk->set_capacity(UINT64_MAX);
  open_store();
  EXPECT_TRUE(dump_store(*store) == expected);
}

TEST_F(CommitLogTest, FailedCommitNeverOverridesALaterAnswer) {
  for (std::uint64_t seed = 0; seed < 12; ++seed) {
    store.reset();
    disk.emplace(seed);
    open_store();
    write_history();
    const StoreDump expected = dump_store(*store);
    disk->set_sync_failure(true);
    EXPECT_THROW(store->set_head(chain[0]->block_id, {}), StorageError);
    EXPECT_THROW(store->set_head(chain[1]->block_id, {}), StorageError);
    disk->set_sync_failure(false);
    store->set_head(chain[1]->block_id, {});
    disk->lose_power();
    store.reset();
    disk->restart();
    open_store();
    ASSERT_TRUE(dump_store(*store) == expected);
  }
}

TEST_F(CommitLogTest, InterruptedWipeOrRecoveryKeepsTheProducers) {
  const std::function<void()> commands[] = {
      [&] { wipe_store("/data", /*keeps_blocks=*/false, *disk); },
      [&] { wipe_store("/data", /*keeps_blocks=*/true, *disk); },
      [&] { recover_store("/data", *disk); }};
  for (const std::size_t command_index : {0, 1, 2}) {
    bool has_crashed = true;
    for (std::uint64_t index = 0; has_crashed; ++index) {
      SCOPED_TRACE(std::to_string(command_index) + ", operation " + std::to_string(index));
      store.reset();
      disk.emplace(index);
      open_store();
      save_block(*store, chain[0]);
      store->write_record(kProducersRecord, Bytes{1});
      const std::string event_id = read_all_events(*store)[0].event_id;
      store.reset();
      disk->sync_directory("/data/blocks");
      if (command_index == 2) flip_log_bit(0);
      disk->schedule_crash(index);
      try_storage_operation(commands[command_index]);
      has_crashed = disk->has_crashed();
      disk->lose_power();
      disk->restart();
      if (has_crashed) commands[command_index]();
      open_store();
      ASSERT_EQ(store->load_state(0).records.at("producers"), Bytes{1});
      ASSERT_EQ(store->get_totals().held_count, command_index > 0 ? 1U : 0U);
      ASSERT_EQ(store->find_event_cursor(event_id).has_value(), command_index == 2);
    }
  }
}

TEST_F(CommitLogTest, WipeRefusesALogThatMayLackARevocation) {
  write_history();
  flip_log_bit(list_frame_ends().at(2));
  delete_index();
  const auto wipe = [&] { wipe_store("/data", /*keeps_blocks=*/false, *disk); };
  EXPECT_TRUE(throws_error<StorageError>(wipe, "blockrelay recover"));
  EXPECT_TRUE(has_file(chain[1]));
}

TEST_F(CommitLogTest, RecoveredStoreStartsOnAFullDisk) {
  write_history();
  flip_log_bit(0);
  recover_store("/data", *disk);
  disk->set_capacity(0);
  open_store();
  prune_store(*store, 3);
  EXPECT_FALSE(has_file(chain[1]));
}

TEST_F(CommitLogTest, RecordGrowsOnlyByTheAppendedBytes) {
  store->write_record(kProducersRecord, Bytes(1 << 20, 1));
  const std::uint64_t offset = list_frame_ends().back();
  store->append_to_record(kProducersRecord, Bytes(100, 2));
  EXPECT_EQ(list_frame_ends().back() - offset, 4'096U);
}

TEST(ProducerRecord, AppendedChangesEqualSuccessiveChanges) {
  TestRandom random(1);
  const auto draw_key = [&] { return PublicKey{static_cast<std::uint8_t>(random() % 6)}; };
  ProducerSet expected({{draw_key()}, {draw_key(), 1}});
  Bytes record = expected.serialize_record();
  for (int step = 0; step < 200; ++step) {
    ProducerChange change;
    while (random() % 3 > 0) change.added_producers.push_back({draw_key(), random() % 2});
    while (random() % 2 > 0) change.removed_keys.push_back(draw_key());
    WireWriter(record).write_bytes(change.serialize_record());
    expected = expected.apply_change(change);
    ASSERT_EQ(ProducerSet::parse_record(record).get_producers(), expected.get_producers());
    ASSERT_EQ(ProducerSet(expected.get_producers()).get_digest(), expected.get_digest());
  }
}

}  // namespace
}  // namespace blockrelay
