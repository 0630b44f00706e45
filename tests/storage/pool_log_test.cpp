// The pool log and the reference files, under faults.
#include "tests/storage/logged_store.h"
#include "tests/support/errors.h"

namespace blockrelay {
namespace {

void flip_byte(FileSystem& disk, const std::string& path, std::uint64_t offset) {
  const auto file = disk.open_file(path, OpenMode::kReadWrite);
  std::array<std::uint8_t, 1> byte{};
  ASSERT_EQ(file->read_bytes(offset, byte), 1U);
  byte[0] ^= 1;
  file->write_bytes(offset, byte);
  file->sync_data();
}

bool is_storage_successful(const std::function<void()>& operation) {
  return !throws_error<StorageError>(operation, "");
}

class PoolLogTest : public testing::Test, public LoggedStore {
 protected:
  void hold_first_block() {
    fill_pool(*block);
    log_pool();
    EXPECT_LT(hold_by_references(block), list.size() / 10);
  }

  void check_every_read() {
    Bytes chunks;
    for (std::size_t index = 0; index < block->body.chunk_roots.size(); ++index)
      WireWriter(chunks).write_bytes(store->read_chunk(block->block_id, index));
    EXPECT_TRUE(are_bytes_equal(chunks, list));
    EXPECT_THROW(store->read_chunk(block->block_id, block->body.chunk_roots.size()), InputError);
    EXPECT_EQ(store->read_chunk_roots(block->block_id), block->body.chunk_roots);
    EXPECT_EQ(store->read_chunk_offsets(block->block_id)[1], block->body.offsets[256]);
    EXPECT_EQ(store->read_chunk_offsets(block->block_id).back(), list.size());
    EXPECT_TRUE(are_bytes_equal(store->read_block(block->block_id)->body.get_list(), list));
    EXPECT_TRUE(are_bytes_equal(store->read_transaction_list(block->block_id, 7, 70'001).bytes,
                                list.subspan(7, 70'001)));
    EXPECT_TRUE(store->read_transaction_list(block->block_id, list.size()).bytes.empty());
  }

  void expect_damaged_block() {
    EXPECT_EQ(store->load_state(1).damaged_blocks, std::vector{get_block_reference(*block)});
    EXPECT_THROW(store->read_block(block->block_id), DamagedBlockError);
  }

  const std::vector<BlockPtr> chain = make_chain(12, 2'000);
  const BlockPtr block = chain[0];
  const ByteSpan list = block->body.get_list();
};

TEST_F(PoolLogTest, BlockIsReadableFromItsReferencesUntilItsFileReplacesThem) {
  hold_first_block();
  for (int restart_count = 0; restart_count < 2; ++restart_count) {
    EXPECT_TRUE(list_paths(".block").empty());
    EXPECT_EQ(get_log().get_status().deferred_bytes, list.size());
    check_every_read();
    get_log().write_deferred_part(100'000);
    check_every_read();
    restart();
    EXPECT_TRUE(store->load_state(1).damaged_blocks.empty());
  }
  while (get_log().get_status().deferred_count > 0) get_log().write_deferred_part(100'000);
  EXPECT_TRUE(list_paths(".references").empty());
  check_every_read();
  get_log().remove_unused_files(/*keeps_log=*/false);
  EXPECT_TRUE(list_paths(".log").empty());
  restart();
  check_every_read();
}

TEST_F(PoolLogTest, LargestTransactionsAndRepetitionsAreResolved) {
  TestRandom random(2);
  std::vector<Bytes> transactions =
      make_random_transactions(random, 3, kMaxTransactionBytes, kMaxTransactionBytes);
  transactions.insert(transactions.end(), {transactions[0], Bytes{1}, Bytes{2}});
  const BlockPtr large_block = make_test_block(transactions);
  fill_pool(*large_block, /*miss_interval=*/3);
  log_pool();
  EXPECT_LT(hold_by_references(large_block), kMaxTransactionBytes + 100);
  restart();
  EXPECT_TRUE(has_intact_block(*store, large_block));
}

TEST_F(PoolLogTest, DamagedOrMissingFileMakesTheBlockDamagedUntilItIsSavedAgain) {
  const std::vector<std::function<void()>> faults{
      [&] { flip_byte(disk, list_paths(".log").at(0), 100'000); },
      [&] { flip_byte(disk, list_paths(".references").at(0), 5'000); },
      [&] { disk.open_file(list_paths(".log").at(0), OpenMode::kReadWrite)->set_size(200'000); },
      [&] { disk.remove_file(list_paths(".log").at(0)); }};
  for (const auto& inject_fault : faults) {
    get_log().remove_unused_files(/*keeps_log=*/false);
    hold_first_block();
    inject_fault();
    restart(/*loses_power=*/false);
    expect_damaged_block();
  }
  hold_first_block();
  restart();
  check_every_read();
}

TEST_F(PoolLogTest, BlockReturnsWithItsLogUntilItIsReplacedOrPruned) {
  for (const BlockPtr& held_block : std::span(chain).first(3)) {
    fill_pool(*held_block);
    log_pool();
    hold_by_references(held_block);
  }
  // A power loss can undo the rename.
  disk.rename_file(list_paths(".references").at(0), "/data/blocks/99.incoming");
  const std::string path = list_paths(".log").at(0);
  disk.rename_file(path, path + ".moved");
  restart(/*loses_power=*/false);
  EXPECT_TRUE(
      throws_error<DamagedBlockError>([&] { store->read_block(block->block_id); }, "pool/"));
  disk.rename_file(path + ".moved", path);
  restart(/*loses_power=*/false);
  for (const BlockPtr& held_block : std::span(chain).first(3))
    EXPECT_TRUE(has_intact_block(*store, held_block));

  disk.remove_file(path);
  restart(/*loses_power=*/false);
  store->write_block(chain[2]);
  EXPECT_TRUE(has_intact_block(*store, chain[2]));
  prune_store(*store, 3);
  EXPECT_TRUE(list_paths(".references").empty());
  restart();
  EXPECT_TRUE(list_paths(".references").empty());
}

TEST_F(PoolLogTest, OlderCommitLogLosesNoDeferredBlock) {
  fill_pool(*block);
  log_pool();
  hold_by_references(block);
  // A power loss has reverted the rename.
  disk.rename_file(list_paths(".references").at(0), "/data/blocks/99.incoming");
  // Erases the commit of the block, which follows those of the snapshot and the owner.
  const std::string log_path = list_paths(".commits").at(0);
  store.reset();
  disk.open_file(log_path, OpenMode::kReadWrite)->set_size(3 * get_frame_bytes(0));
  IndexFiles::remove_files(disk, "/data/index.sqlite");
  open_store();
  ASSERT_EQ(store->count_unrecorded_files(), 1U);
  store->write_deferred_blocks();
  restart(/*loses_power=*/false);
  EXPECT_EQ(list_paths(".block").size(), 1U);
}

TEST_F(PoolLogTest, FileOfAnInterruptedSaveByReferencesEndsWithTheNextPrune) {
  for (const bool writes_block_file : {false, true}) {
    fill_pool(*block);
    log_pool();
    {
      const auto write = get_log().begin_reference_write();
      write->find_references({block, &block->body}, 0);
      write->finish_file(block);
    }
    if (writes_block_file) store->write_deferred_blocks();
    restart(/*loses_power=*/false);
    EXPECT_EQ(store->get_totals().held_count, 0U);
    EXPECT_EQ(store->count_unrecorded_files(), 1U);
    prune_store(*store, store->get_totals().prune_height + 2);
    EXPECT_TRUE(list_paths(".block").empty() && list_paths(".references").empty());
  }
}

TEST_F(PoolLogTest, RestoredLogJoinsTheOneOfAnInterimRun) {
  // A fixed number makes the logs overlap, as a clock that was set back could.
  for (const bool is_overlapping : {false, true}) {
    LoggedStore node;
    node.initial_sequence = is_overlapping ? std::optional<std::uint64_t>(1) : std::nullopt;
    node.open_store();
    node.fill_pool(*block);
    node.log_pool();
    node.hold_by_references(block);
    const std::string path = node.list_paths(".log").at(0);
    node.disk.rename_file(path, path + ".moved");
    if (is_overlapping) node.initial_sequence = 500;
    node.restart(/*loses_power=*/false);
    node.fill_pool(*chain[1]);
    node.log_pool();
    node.disk.rename_file(path + ".moved", path);
    node.restart(/*loses_power=*/false);
    if (!is_overlapping) {
      EXPECT_TRUE(has_intact_block(*node.store, block));
    }
    node.restore_pool();
    node.hold_by_references(block);
    node.hold_by_references(chain[1]);
    node.restart();
    EXPECT_TRUE(has_intact_block(*node.store, block) && has_intact_block(*node.store, chain[1]));
  }
}

TEST_F(PoolLogTest, LogOfAnotherPoolYieldsNoBlock) {
  hold_first_block();
  LoggedStore other;
  Bytes other_list(list.begin(), list.end());
  other_list[kLengthPrefixBytes] ^= 1;
  const std::vector<ByteSpan> spans = parse_transaction_list(other_list);
  std::vector<Bytes> transactions;
  for (const ByteSpan span : spans) transactions.emplace_back(span.begin(), span.end());
  other.fill_pool(*make_test_block(transactions));
  other.log_pool();
  const std::string path = list_paths(".log").at(0);
  const auto other_file = other.disk.open_file(path, OpenMode::kRead);
  Bytes contents(other_file->get_size());
  other_file->read_bytes(0, contents);
  disk.open_file(path, OpenMode::kReadWrite)->write_bytes(0, contents);
  restart(/*loses_power=*/false);
  expect_damaged_block();
}

TEST_F(PoolLogTest, SaveRefusesALogThatAnotherProgramHasRemoved) {
  fill_pool(*block);
  log_pool();
  disk.remove_file(list_paths(".log").at(0));
  EXPECT_TRUE(throws_error<StorageError>([&] { hold_by_references(block); }, "pool log"));
  get_log().remove_unused_files(/*keeps_log=*/true);
  hold_first_block();
  restart();
  check_every_read();
}

TEST_F(PoolLogTest, RingKeepsOnlyTheFilesThatADeferredBlockNeeds) {
  max_pool_bytes = 700'000;
  open_store();
  hold_first_block();
  for (const BlockPtr& later_block : std::span(chain).subspan(1)) {
    fill_pool(*later_block);
    log_pool();
  }
  EXPECT_TRUE(get_log().get_status().is_log_full);
  EXPECT_LT(get_log().get_status().log_bytes, 3 * max_pool_bytes + 50'000);
  restart();
  check_every_read();

  store->write_deferred_blocks();
  get_log().remove_unused_files(/*keeps_log=*/true);
  for (const BlockPtr& later_block : std::span(chain).subspan(1)) {
    fill_pool(*later_block);
    log_pool();
    EXPECT_LT(hold_by_references(later_block), list.size() / 10);
    store->write_deferred_blocks();
    EXPECT_LT(get_log().get_status().log_bytes, 2 * max_pool_bytes + 50'000);
  }
}

TEST_F(PoolLogTest, ExpiredTransactionsAreWrittenInFull) {
  disk.set_capacity(disk.get_used_bytes() + 4'000'000);
  for (const BlockPtr& pooled_block : chain) fill_pool(*pooled_block);
  log_pool();
  EXPECT_LT(get_log().get_status().log_bytes, 1'100'000U);
  EXPECT_GT(hold_by_references(block), list.size());
  restart();
  check_every_read();
}

TEST_F(PoolLogTest, DeferredBlockSurvivesAFullDiskAndARestartOnIt) {
  hold_first_block();
  disk.set_capacity(disk.get_used_bytes());
  EXPECT_THROW(store->write_deferred_blocks(), StorageError);
  EXPECT_THROW(hold_by_references(chain[1]), StorageError);
  get_log().remove_unused_files(/*keeps_log=*/true);
  restart();
  check_every_read();
  disk.set_capacity(UINT64_MAX);
  store->write_deferred_blocks();
  restart();
  check_every_read();
}

TEST_F(PoolLogTest, RejectionAndPruningDeleteDeferredBlocks) {
  const std::uint64_t initial_bytes = disk.get_used_bytes();
  for (const BlockPtr& held_block : std::span(chain).first(3)) {
    fill_pool(*held_block);
    log_pool();
    hold_by_references(held_block);
  }
  get_log().write_deferred_part(100'000);
  store->reject_block(chain[2]->block_id);
  prune_store(*store, 2);
  EXPECT_EQ(list_paths(".references").size(), 1U);
  EXPECT_THROW(store->read_block(block->block_id), DamagedBlockError);
  store->write_deferred_blocks();
  get_log().remove_unused_files(/*keeps_log=*/false);
  EXPECT_LT(disk.get_used_bytes() - initial_bytes, list.size() * 5 / 4);
  restart();
  store->write_deferred_blocks();
  EXPECT_EQ(list_paths(".block").size(), 1U);
  EXPECT_TRUE(list_paths(".references").empty());
  EXPECT_TRUE(has_intact_block(*store, chain[1]));
}

TEST_F(PoolLogTest, RestartRestoresTheNewestTransactionsWithTheirReferences) {
  max_pool_bytes = 4'000'000;
  open_store();
  for (const BlockPtr& pooled_block : chain) {
    if (pooled_block != block)
      pool->remove_transactions(chain[pooled_block->header.height - 2]->body.transaction_ids);
    fill_pool(*pooled_block);
    log_pool();
  }
  restart();
  restore_pool();
  EXPECT_GE(pool->get_transaction_count(), 1'900U);
  EXPECT_LT(pool->get_transaction_count(), 6 * 1'900U);
  EXPECT_LT(hold_by_references(chain.back()), list.size() / 5);
  restart();
  EXPECT_TRUE(has_intact_block(*store, chain.back()));
}

/// Logs, saves and completes three blocks through a small ring, as far as the faults allow.
void run_logged_saves(LoggedStore& node, std::span<const BlockPtr> chain,
                      std::set<BlockPtr>& confirmed_blocks) {
  is_storage_successful([&] { node.restore_pool(); });
  for (const BlockPtr& block : chain) {
    if (confirmed_blocks.contains(block)) continue;
    node.fill_pool(*block);
    is_storage_successful([&] { node.log_pool(/*frame_bytes=*/12'000); });
    if (!is_storage_successful([&] { node.hold_by_references(block); })) return;
    confirmed_blocks.insert(block);
    for (int part_index = 0; part_index < 2; ++part_index)
      is_storage_successful([&] { node.get_log().write_deferred_part(1); });
    is_storage_successful([&] { node.get_log().remove_unused_files(/*keeps_log=*/true); });
  }
}

enum class LogFault { kCrash, kIoError };

void schedule_log_fault(MemoryFileSystem& disk, LogFault fault, std::uint64_t operation_index) {
  fault == LogFault::kCrash ? disk.schedule_crash(operation_index)
                            : disk.schedule_io_error(operation_index);
}

using PoolLogFault = testing::TestWithParam<std::tuple<LogFault, bool>>;

/// A first restart without a power loss leaves unsynced frames readable for the second run.
TEST_P(PoolLogFault, HeldBlocksSurviveAFaultAtEachOperationAndTwoRestarts) {
  const auto [fault, is_first_power_lost] = GetParam();
  const std::vector<BlockPtr> chain = make_chain(4, 160);
  std::set<std::size_t> confirmed_counts;
  std::size_t recovered_count = 0;
  for (std::uint64_t operation_index = 0, end = 1; operation_index < end; ++operation_index) {
    SCOPED_TRACE(operation_index);
    LoggedStore node(operation_index);
    node.max_pool_bytes = 70'000;
    node.open_store();
    std::set<BlockPtr> confirmed_blocks;
    const auto check_blocks = [&] {
      recovered_count += node.get_log().get_status().deferred_count;
      for (const BlockPtr& block : chain) {
        if (confirmed_blocks.contains(block) || node.store->find_entry(block->block_id)) {
          ASSERT_TRUE(has_intact_block(*node.store, block));
        }
      }
    };
    const std::uint64_t initial_count = node.disk.get_operation_count();
    schedule_log_fault(node.disk, fault, operation_index);
    run_logged_saves(node, chain, confirmed_blocks);
    if (node.disk.get_operation_count() > initial_count + operation_index) ++end;
    confirmed_counts.insert(confirmed_blocks.size());
    node.restart(is_first_power_lost);
    check_blocks();

    node.disk.schedule_crash(operation_index * 7 % 60);
    is_storage_successful([&] {
      if (operation_index % 3 == 0) node.open_store();
      run_logged_saves(node, chain, confirmed_blocks);
    });
    node.restart();
    check_blocks();
  }
  EXPECT_EQ(confirmed_counts.size(), chain.size() + 1);
  EXPECT_GT(recovered_count, 50U);
}

INSTANTIATE_TEST_SUITE_P(, PoolLogFault,
                         testing::Combine(testing::Values(LogFault::kCrash, LogFault::kIoError),
                                          testing::Bool()));

TEST_F(PoolLogTest, FrameWhoseSyncHasFailedIsNeverReferenced) {
  for (const std::uint64_t seed : get_test_seeds(/*default_seed_count=*/8)) {
    SCOPED_TRACE(describe_seed(seed));
    LoggedStore node(seed);
    node.fill_pool(*block);
    node.get_log().append_transactions(100'000);
    node.disk.set_sync_failure(true);
    EXPECT_THROW(node.get_log().append_transactions(1'000'000), StorageError);
    node.disk.set_sync_failure(false);
    if (seed % 2 == 0) {
      node.restart(/*loses_power=*/false);
      node.restore_pool();
      EXPECT_EQ(node.pool->get_transaction_count(), 1'900U);
    }
    node.hold_by_references(block);
    node.restart();
    EXPECT_TRUE(has_intact_block(*node.store, block));
  }
}

}  // namespace
}  // namespace blockrelay
