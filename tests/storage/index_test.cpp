// The held log in the index, and the migration of data directories with earlier formats.
#include <gtest/gtest.h>

#include <filesystem>

#include "index/held_log.h"
#include "index/tree_summary.h"
#include "storage/database.h"
#include "testnet/disk/memory_file_system.h"
#include "tests/storage/store_helpers.h"

namespace blockrelay {
namespace {

TEST(StoredLog, CursorsOutliveAPruneOfSeveralBatches) {
  constexpr std::size_t kBlockCount = 4'200;
  MemoryFileSystem disk(1);
  DiskBlockStore store(make_store_options(), disk);
  std::vector<SignedHeader> headers;
  std::vector<BlockEvent> events;
  std::vector<LogCursor> cursors(1);
  for (SignedHeader block = *make_test_block({}); headers.size() < kBlockCount;
       ++block.header.height) {
    block.block_id = compute_sha256({serialize_header(block.header)});
    headers.push_back(block);
    events.push_back(make_event(BlockState::kHeld, block));
    cursors.push_back(advance_log_cursor(cursors.back(), block.block_id));
  }
  store.append_events(events, headers);
  const LogCursor end = cursors.back();
  EXPECT_EQ(store.read_log(cursors[7], end, 2).cursor, cursors[9]);
  EXPECT_EQ(store.read_log(cursors[7], cursors[8], 2).cursor, cursors[8]);
  for (const LogCursor& unknown : {LogCursor{7, 1}, LogCursor{UINT64_MAX, 0}, cursors[9]}) {
    EXPECT_EQ(store.read_log(unknown, cursors[8], 2).cursor, cursors[2]);
  }

  prune_store(store, kBlockCount);
  EXPECT_EQ(read_whole_log(store, cursors[7]), std::vector{get_block_reference(headers.back())});
  EXPECT_EQ(store.read_events(0).next_cursor, kBlockCount);
  EXPECT_EQ(store.find_waiting_children(headers[0].header.parent_id, 9).size(), 1U);
  // The blocks are undelivered, so the prune appends an entry.
  const LogCursor pruned_end = advance_log_cursor({end.entry_count, end.digest ^ kBlockCount},
                                                  headers[kBlockCount - 2].block_id);
  // A cursor that has skipped entries is valid only in a log that has the prune's entry.
  const LogCursor skipping_cursor = store.read_log(cursors[kBlockCount - 3], pruned_end, 0).cursor;
  EXPECT_EQ(store.read_log(skipping_cursor, pruned_end, 1).cursor, pruned_end);
  EXPECT_EQ(store.read_log(skipping_cursor, end, 1).cursor, store.read_log({}, end, 1).cursor);
  const IndexTotals expected{.event_sequence = kBlockCount,
                             .log_end = pruned_end,
                             .header_log_end = end,
                             .max_height = kBlockCount,
                             .held_count = 1,
                             .waiting_count = 1,
                             .prune_height = kBlockCount};
  EXPECT_EQ(store.get_totals(), expected);
}

TEST(TreeSummary, HasTheLatestGapsOfEachProducer) {
  MemoryFileSystem disk(1);
  DiskBlockStore store(make_store_options(), disk);
  TestRandom random(1);
  std::map<BlockReference, std::uint64_t> expected_heights, heights;
  for (std::size_t index = 0; index < 16 + 2; ++index) {
    SignedHeader header = *make_random_block(random, 1);
    if (index != 1) expected_heights[get_block_reference(header)] = index + 2;
    for (std::size_t count = 0; count <= index; ++count) {
      header = *make_test_block({}, {.parent = &header, .key_index = index > 0});
      store.append_events(std::array{make_event(BlockState::kHeld, header)}, {&header, 1});
    }
  }
  for (const auto& [block, gap] : read_tree_summary(store, store.get_totals(), 0).gaps) {
    heights[block] = gap.max_height;
    EXPECT_EQ(gap.producer_keys, std::set{make_test_key(gap.max_height > 2).get_public_key()});
  }
  EXPECT_EQ(heights, expected_heights);
}

/// Each directory's README.md has the origin of the expected values.
struct FormatFixture {
  const char* path;
  std::uint64_t log_digest;
};

void copy_fixture(const FormatFixture& fixture, MemoryFileSystem& disk) {
  for (const std::string directory : {"/data", "/data/blocks"}) {
    disk.create_directory(directory);
    for (const auto& entry : std::filesystem::directory_iterator(fixture.path + directory)) {
      if (entry.is_directory()) continue;
      Bytes contents(entry.file_size());
      get_posix_file_system().open_file(entry.path(), OpenMode::kRead)->read_bytes(0, contents);
      const auto file = disk.open_file(directory / entry.path().filename(), OpenMode::kReadWrite);
      file->write_bytes(0, contents);
      file->sync_data();
    }
    disk.sync_directory(directory);
  }
}

DiskStoreOptions make_fixture_options() { return {"/data", compute_chain_id("system-test")}; }

void check_migrated_store(const FormatFixture& fixture, MemoryFileSystem& disk) {
  DiskBlockStore store(make_fixture_options(), disk);
  const std::vector<BlockReference> log = read_whole_log(store);
  ASSERT_EQ(log.size(), 4U);
  const IndexTotals expected{.event_sequence = 11,
                             .log_end = {6, fixture.log_digest},
                             .header_log_end = {6, fixture.log_digest},
                             .tip = log[1],
                             .max_height = 5,
                             .held_count = 4,
                             .waiting_count = 1,
                             .list_bytes = 9'767,
                             .prune_height = 3};
  ASSERT_EQ(store.get_totals(), expected);
  ASSERT_EQ(store.read_header_log({}, expected.header_log_end, 9, 0).entries, log);
  for (const BlockReference& block : log) ASSERT_TRUE(store.read_block(block.block_id));
  const BlockId parent_id = store.read_header(log[3].block_id).header.parent_id;
  ASSERT_EQ(store.find_waiting_children(parent_id, 9).size(), 1U);
  ASSERT_EQ(read_all_events(store).size(), 7U);
  ASSERT_TRUE(store.load_state(0).records.contains("producers"));
  const ProducerUsage usage =
      store.get_producer_usage(store.read_header(log[0].block_id).header.producer_key);
  ASSERT_EQ(usage.block_count, 4);
  ASSERT_EQ(store.find_side_blocks(0, 9).size(), 2U);
}

TEST(Format3, UpgradeDiscardsThePeersCursors) {
  MemoryFileSystem disk(0);
  copy_fixture({STORAGE_TEST_DIRECTORY "/format-3"}, disk);
  const auto count_cursor_records = [&] {
    return Database("/data/index.sqlite", disk.get_sqlite_vfs_name())
        .read_integer("SELECT count(*) FROM records WHERE CAST(name AS TEXT) = 'peer_cursors'");
  };
  ASSERT_EQ(count_cursor_records(), 1U);
  EXPECT_EQ(DiskBlockStore(make_fixture_options(), disk).get_totals().held_count, 3U);
  EXPECT_EQ(count_cursor_records(), 0U);
}

TEST(Migration, KeepsTheContentsOfFormats1And2) {
  for (const FormatFixture& fixture :
       {FormatFixture{STORAGE_TEST_DIRECTORY "/format-1", 0x44c5a6404626fdf0},
        FormatFixture{STORAGE_TEST_DIRECTORY "/format-2", 0x6f603f12e4c8f28b}}) {
    MemoryFileSystem disk(0);
    copy_fixture(fixture, disk);
    check_migrated_store(fixture, disk);
  }
}

enum class MigrationFault { kPowerLoss, kProcessCrash, kIoError };
using MigrationFaults = testing::TestWithParam<std::tuple<int, MigrationFault>>;

TEST_P(MigrationFaults, SurvivesAFaultAtEachOperation) {
  const auto [format_version, fault] = GetParam();
  const std::string path = STORAGE_TEST_DIRECTORY "/format-" + std::to_string(format_version);
  const auto read_store = [](MemoryFileSystem& disk) {
    DiskBlockStore store(make_fixture_options(), disk);
    for (const BlockReference& block : read_whole_log(store)) store.read_block(block.block_id);
    return dump_store(store);
  };
  MemoryFileSystem reference(0);
  copy_fixture({path.c_str()}, reference);
  const std::uint64_t copy_count = reference.get_operation_count();
  const StoreDump expected = read_store(reference);
  std::size_t failure_count = 0;
  for (std::uint64_t index = 0; index < reference.get_operation_count() - copy_count; ++index) {
    SCOPED_TRACE("operation " + std::to_string(index));
    MemoryFileSystem disk(index);
    copy_fixture({path.c_str()}, disk);
    fault == MigrationFault::kIoError ? disk.schedule_io_error(index) : disk.schedule_crash(index);
    failure_count += !try_storage_operation([&] { DiskBlockStore(make_fixture_options(), disk); });
    fault == MigrationFault::kPowerLoss ? disk.lose_power() : disk.crash_process();
    disk.restart();
    ASSERT_TRUE(read_store(disk) == expected);
    IndexFiles::remove_files(disk, "/data/index.sqlite");
    ASSERT_TRUE(read_store(disk) == expected);
  }
  EXPECT_GT(failure_count, fault == MigrationFault::kIoError ? 0U : 30U);
}

INSTANTIATE_TEST_SUITE_P(Formats, MigrationFaults,
                         testing::Combine(testing::Range(1, 5),
                                          testing::Values(MigrationFault::kPowerLoss,
                                                          MigrationFault::kProcessCrash,
                                                          MigrationFault::kIoError)));

}  // namespace
}  // namespace blockrelay
