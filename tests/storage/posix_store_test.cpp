// The store on the operating system's file system.
#include <atomic>
#include <filesystem>
#include <thread>

#include "storage/store_repair.h"
#include "tests/storage/store_helpers.h"
#include "tests/support/errors.h"
#include "tests/support/temporary_directory.h"

namespace blockrelay {
namespace {

namespace fs = std::filesystem;

class PosixStore : public testing::Test {
 protected:
  PosixStore() { reopen_store(); }

  void reopen_store() { store.emplace(make_store_options(data_path)); }

  void save_blocks(std::size_t first_index, std::size_t end_index) {
    for (std::size_t index = first_index; index < end_index; ++index)
      save_block(*store, chain[index]);
  }

  StoredBlock get_entry(std::size_t index) {
    return store->find_entry(chain[index]->block_id).value();
  }

  std::string get_block_path(const BlockPtr& block) const {
    return data_path + "/blocks/" + to_hex(block->block_id) + ".block";
  }

  void copy_while_stopped(const std::string& source_path, const std::string& target_path) {
    store.reset();
    fs::remove_all(target_path);
    fs::copy(source_path, target_path, fs::copy_options::recursive);
    reopen_store();
  }

  static void flip_bit(const std::string& path, std::size_t offset) {
    const auto file = get_posix_file_system().open_file(path, OpenMode::kReadWrite);
    Bytes byte(1);
    file->read_bytes(offset, byte);
    byte[0] ^= 1;
    file->write_bytes(offset, byte);
  }

  TemporaryDirectory directory;
  const std::string data_path = directory.get_path() + "/data";
  const std::string backup_path = directory.get_path() + "/backup";
  const std::string index_path = data_path + "/index.sqlite";
  const std::vector<BlockPtr> chain = make_chain(4, 600);
  std::optional<DiskBlockStore> store;
};

TEST_F(PosixStore, ReadsEveryFormOfABlockAfterRestart) {
  TestRandom random(1);
  for (const BlockPtr& block :
       {make_test_block({}), make_test_block(std::vector<Bytes>{{1}}),
        make_test_block(std::vector<Bytes>{Bytes(16'380, 7)}), make_random_block(random, 256),
        make_random_block(random, 25'000, {.extra = Bytes(kMaxExtraBytes, 1)})}) {
    SCOPED_TRACE(block->header.transaction_bytes);
    save_block(*store, block);
    reopen_store();
    const ByteSpan list = block->body.get_list();
    EXPECT_TRUE(has_intact_block(*store, block));
    EXPECT_EQ(store->read_block(block->block_id)->body.transaction_ids,
              block->body.transaction_ids);
    EXPECT_EQ(store->read_chunk_roots(block->block_id), block->body.chunk_roots);
    Bytes chunks, ranges;
    const std::size_t chunk_count = block->body.chunk_roots.size();
    for (std::size_t index = 0; index < chunk_count; ++index) {
      WireWriter(chunks).write_bytes(store->read_chunk(block->block_id, index));
    }
    for (std::size_t offset = 0; offset < list.size() + 700'001; offset += 700'001) {
      WireWriter(ranges).write_bytes(
          store->read_transaction_list(block->block_id, offset, 700'001).bytes);
    }
    EXPECT_TRUE(are_bytes_equal(chunks, list));
    EXPECT_TRUE(are_bytes_equal(ranges, list));
    EXPECT_THROW(store->read_chunk(block->block_id, chunk_count), InputError);
  }
}

TEST_F(PosixStore, FailedDiscardIsRetriedUntilTheBlockIsWrittenAgain) {
  // unlink fails for a directory, even as root.
  for (const BlockPtr& block : {chain[1], chain[2]}) {
    fs::create_directory(get_block_path(block));
    store->discard_block(block->block_id);
  }
  save_blocks(0, 1);
  EXPECT_THROW(store->collect_garbage(), StorageError);
  for (const BlockPtr& block : {chain[1], chain[2]}) {
    fs::remove(get_block_path(block));
    fs::copy(get_block_path(chain[0]), get_block_path(block));
  }
  save_blocks(1, 2);
  EXPECT_FALSE(fs::exists(get_block_path(chain[2])));
  EXPECT_FALSE(store->collect_garbage());
  EXPECT_TRUE(has_intact_block(*store, chain[1]));
}

TEST_F(PosixStore, WorksOnTmpfs) {
  const TemporaryDirectory tmpfs_directory("/dev/shm");
  DiskBlockStore tmpfs_store(make_store_options(tmpfs_directory.get_path()));
  save_block(tmpfs_store, chain[0]);
  EXPECT_TRUE(has_intact_block(tmpfs_store, chain[0]));
}

TEST_F(PosixStore, RestoresStateAndSkipsRepeatedEvents) {
  for (const BlockPtr& block : {chain[2], chain[1], chain[3]}) {
    store->write_block(block);
    store->append_events(std::array{make_event(BlockState::kHeld, *block)},
                         std::array<SignedHeader, 1>{*block});
  }
  save_blocks(0, 2);
  save_blocks(0, 2);
  store->append_events(std::array{make_event(BlockState::kInvalid, *chain[2])}, {});
  store->write_record("producers", Bytes{1});
  store->write_record("producers", Bytes{2, 0});
  store->write_record("cursors", {});
  reopen_store();
  const StoredState state = store->load_state(/*max_event_count=*/2);
  EXPECT_EQ(read_all_events(*store).size(), 7U);
  EXPECT_EQ(state.totals.event_sequence, 7U);
  EXPECT_EQ(state.totals.held_count, 4U);
  EXPECT_EQ(state.totals.waiting_count, 1U);
  EXPECT_EQ(state.totals.max_height, 4U);
  EXPECT_EQ(state.totals.tip, get_block_reference(*chain[1]));
  EXPECT_EQ(state.latest_block_id, chain[0]->block_id);
  EXPECT_EQ(state.latest_events, (std::vector{make_event(BlockState::kDelivered, *chain[1]),
                                              make_event(BlockState::kInvalid, *chain[2])}));
  EXPECT_EQ(get_entry(2).state, BlockState::kInvalid);
  EXPECT_EQ(get_entry(1).parent_id, chain[0]->block_id);
  EXPECT_EQ(get_entry(3).state, BlockState::kHeld);
  EXPECT_GT(get_entry(1).outcome_sequence, get_entry(0).outcome_sequence);
  EXPECT_EQ(state.records.at("producers"), (Bytes{2, 0}));
  EXPECT_FALSE(state.records.contains("cursors"));
}

TEST_F(PosixStore, PruningKeepsBlockIdsAndEventIds) {
  save_blocks(0, 3);
  const std::string event_id = read_all_events(*store).back().event_id;
  prune_store(*store, 4);
  prune_store(*store, 2);
  reopen_store();
  save_blocks(2, 4);
  EXPECT_FALSE(fs::exists(get_block_path(chain[0])) || fs::exists(get_block_path(chain[2])));
  EXPECT_FALSE(store->find_block(chain[0]->block_id).value().signed_header);
  EXPECT_FALSE(store->find_block(BlockId{}));
  EXPECT_THROW(store->read_header(chain[0]->block_id), DamagedBlockError);
  EXPECT_TRUE(store->find_blocks_at_height(3).empty());
  EXPECT_EQ(store->find_blocks_at_height(4).size(), 1U);
  EXPECT_EQ(store->get_totals().prune_height, 4U);
  EXPECT_EQ(store->get_totals().log_end.entry_count, 4U);
  EXPECT_EQ(store->get_totals().list_bytes, chain[3]->body.get_list().size());
  EXPECT_EQ(read_all_events(*store).size(), 2U);
  EXPECT_EQ(read_all_events(*store, store->find_event_cursor(event_id).value()).size(), 2U);
}

TEST_F(PosixStore, ResumesAfterEachEventAndRejectsOtherIds) {
  save_blocks(0, 2);
  const auto events = read_all_events(*store);
  reopen_store();
  save_blocks(2, 4);
  for (std::size_t index = 0; index < events.size(); ++index) {
    const EventCursor cursor = store->find_event_cursor(events[index].event_id).value();
    EXPECT_EQ(read_all_events(*store, cursor).size(), 7 - index);
  }
  EXPECT_EQ(read_all_events(*store, 0, /*from_height=*/4).size(), 2U);
  const std::string id = read_all_events(*store).back().event_id;
  for (const std::string& invalid_id :
       {std::string(), id.substr(0, 1), id + " ", "0" + id, "9" + id, std::string(30, '9') + id}) {
    EXPECT_FALSE(store->find_event_cursor(invalid_id)) << invalid_id;
  }
}

TEST_F(PosixStore, EventIdsAreForeignAfterAWipe) {
  save_blocks(0, 1);
  const std::string event_id = read_all_events(*store)[0].event_id;
  store.reset();
  fs::remove_all(data_path);
  reopen_store();
  save_blocks(0, 1);
  EXPECT_FALSE(store->find_event_cursor(event_id));
}

TEST_F(PosixStore, RestoredDirectoryRejectsOnlyLaterEventIds) {
  save_blocks(0, 2);
  fs::copy(data_path, backup_path, fs::copy_options::recursive);
  save_blocks(2, 4);
  const auto events = read_all_events(*store);
  copy_while_stopped(backup_path, data_path);
  EXPECT_EQ(store->get_totals().log_end.entry_count, 2U);
  EXPECT_FALSE(store->find_event_cursor(events[4].event_id));
  save_blocks(2, 4);
  EXPECT_FALSE(store->find_event_cursor(events[4].event_id));
  EXPECT_TRUE(store->find_event_cursor(events[3].event_id));
}

TEST_F(PosixStore, RestoredIndexKeepsLaterBlocksEventIdsAndDecisions) {
  save_blocks(0, 2);
  copy_while_stopped(index_path, backup_path);
  save_blocks(2, 4);
  prune_store(*store, 2);
  const StoreDump expected = dump_store(*store);
  copy_while_stopped(backup_path, index_path);
  EXPECT_TRUE(dump_store(*store) == expected);
  EXPECT_TRUE(store->load_state(0).damaged_blocks.empty());
  EXPECT_TRUE(has_intact_block(*store, chain[3]));
}

TEST_F(PosixStore, RebuildsARestoredIndexBesideANewerWriteAheadLog) {
  // The gap of the second case passes the integrity check.
  for (const bool has_block_in_gap : {true, false}) {
    store.reset();
    fs::remove_all(data_path);
    reopen_store();
    copy_while_stopped(index_path, backup_path);
    has_block_in_gap ? save_blocks(0, 1) : store->write_record("producers", Bytes{1});
    store.reset();
    fs::remove(index_path + "-wal");
    reopen_store();
    save_blocks(1, 2);
    const StoreDump expected = dump_store(*store);
    fs::copy(index_path + "-wal", backup_path + "-wal", fs::copy_options::overwrite_existing);
    store.reset();
    fs::copy(backup_path + "-wal", index_path + "-wal", fs::copy_options::overwrite_existing);
    copy_while_stopped(backup_path, index_path);
    EXPECT_TRUE(dump_store(*store) == expected);
  }
}

TEST_F(PosixStore, RecoveryHoldsOnlyValidFilesAndNeverReplacesTheOnlyIndex) {
  save_blocks(0, 4);
  store.reset();
  fs::remove(CommitLog(get_posix_file_system(), data_path + "/blocks", 0).get_path());
  fs::remove(index_path + "-wal");
  fs::resize_file(index_path, 10'000);
  EXPECT_TRUE(throws_error<StorageError>([&] { reopen_store(); }, "blockrelay recover"));
  EXPECT_TRUE(throws_error<StorageError>([&] { recover_store(data_path); }, "rebuild it"));
  fs::remove(index_path);
  flip_bit(get_block_path(chain[3]), 5'000);
  recover_store(data_path);
  reopen_store();
  EXPECT_EQ(store->get_totals().log_end.entry_count, 3U);
  EXPECT_TRUE(has_intact_block(*store, chain[2]));
  EXPECT_FALSE(store->find_entry(chain[3]->block_id));
}

TEST_F(PosixStore, DamagedBlockFileIsNeverServedAndCanBeReplaced) {
  const BlockPtr& block = chain[0];
  const std::string path = get_block_path(block);
  save_blocks(0, 2);
  std::vector<std::function<void()>> faults{
      [&] { fs::remove(path); }, [&] { fs::resize_file(path, 0); },
      [&] { fs::resize_file(path, 5'000); },
      [&] { fs::copy(get_block_path(chain[1]), path, fs::copy_options::overwrite_existing); }};
  for (const int offset : {0, 60, 97, 230, 280, 303, 390, 4'096, 40'000}) {
    faults.emplace_back([&, offset] { flip_bit(path, offset); });
  }
  for (std::size_t index = 0; index < faults.size(); ++index) {
    SCOPED_TRACE(index);
    faults[index]();
    EXPECT_THROW(store->read_chunk(block->block_id, 0), DamagedBlockError);
    EXPECT_THROW(store->read_transaction_list(block->block_id), DamagedBlockError);
    EXPECT_THROW(store->read_block(block->block_id), DamagedBlockError);
    store->write_block(block);
  }
  EXPECT_TRUE(has_intact_block(*store, block));
}

TEST_F(PosixStore, UnreadableBlockFileCountsAsDamaged) {
  save_blocks(0, 1);
  fs::remove(get_block_path(chain[0]));
  fs::create_symlink("/proc/self/mem", get_block_path(chain[0]));  // Offset 0 fails with EIO.
  EXPECT_TRUE(throws_error<DamagedBlockError>([&] { store->read_block(chain[0]->block_id); },
                                              "Input/output error"));
  store->write_block(chain[0]);
  EXPECT_TRUE(has_intact_block(*store, chain[0]));
}

TEST_F(PosixStore, StartUpReportsMissingFileAndKeepsUnknownFiles) {
  save_blocks(0, 2);
  fs::rename(get_block_path(chain[0]), get_block_path(chain[0]) + ".copy");
  reopen_store();
  EXPECT_EQ(store->load_state(0).damaged_blocks, std::vector{get_block_reference(*chain[0])});
  EXPECT_TRUE(fs::exists(get_block_path(chain[0]) + ".copy"));
}

TEST_F(PosixStore, RefusesAnotherChainAndANewerFormat) {
  save_blocks(0, 1);
  store.reset();
  EXPECT_TRUE(
      throws_error<StorageError>([&] { store.emplace(DiskStoreOptions{data_path}); }, "chain_id="));
  Database(index_path, "unix").run_script("PRAGMA user_version = 6");
  EXPECT_TRUE(throws_error<StorageError>([&] { reopen_store(); }, "format_version=6"));
}

TEST_F(PosixStore, ReaderSeesOnlySavedBlocksDuringConcurrentWrites) {
  const std::vector<BlockPtr> blocks = make_chain(70, 3);
  std::atomic<std::size_t> next_index = 0;
  const auto write_blocks = [&] {
    for (std::size_t index; (index = next_index++) < blocks.size();)
      save_block(*store, blocks[index]);
  };
  const std::jthread first_writer(write_blocks), second_writer(write_blocks);
  std::size_t event_count = 0;
  for (EventPage page; page.next_cursor < 2 * blocks.size(); std::this_thread::yield()) {
    page = store->read_events(page.next_cursor);
    for (const LoggedEvent& event : page.events) {
      EXPECT_TRUE(has_intact_block(*store, blocks[event.height - 1]));
    }
    event_count += page.events.size();
  }
  EXPECT_EQ(event_count, 2 * blocks.size());
}

using PosixStoreDeathTest = PosixStore;

TEST_F(PosixStoreDeathTest, RefusesASecondProcess) {
  const auto open_second_store = [&] {
    const DiskBlockStore second(make_store_options(data_path));
  };
  EXPECT_EXIT(_exit(throws_error<StorageError>(open_second_store, "in use by another") ? 0 : 1),
              testing::ExitedWithCode(0), "");
  save_blocks(0, 1);
  EXPECT_TRUE(has_intact_block(*store, chain[0]));
}

}  // namespace
}  // namespace blockrelay
