// When a BlockWriter uses the pool log, and in which order it writes.
#include "block/body_builder.h"
#include "index/block_writer.h"
#include "tests/storage/logged_store.h"

namespace blockrelay {
namespace {

class LoggedWriter : public LoggedStore, public JobRunner {
 public:
  explicit LoggedWriter(PoolLogMode log_mode = PoolLogMode::kOn, double disk_write_rate = 125e6)
      : LoggedStore(1, log_mode, disk_write_rate) {
    start_writer();
  }

  void start_writer() {
    jobs.clear();
    client.emplace(*store, *this);
    index.emplace(store->load_state(/*max_event_count=*/16), /*capacity=*/16);
    tree.emplace(*index, limiter, [] {});
    writer.emplace(*index, *tree, *client,
                   /*is_stream_starting=*/[](const BlockId&) { return false; });
  }

  void submit_job(Job job) override { jobs.push_back(std::move(job)); }

  /// Returns the bytes that it has written.
  std::size_t run_job() {
    const Job job = std::move(jobs.front());
    jobs.pop_front();
    job.run();
    job.complete({});
    return job.kind == JobKind::kWriteBlock || job.kind == JobKind::kWriteExtents ? job.byte_count
                                                                                  : 0;
  }

  std::size_t run_jobs() {
    std::size_t written_bytes = 0;
    while (!jobs.empty()) written_bytes += run_job();
    return written_bytes;
  }

  void run_maintenance(std::size_t tick_count = 1) {
    for (; tick_count > 0; --tick_count) {
      writer->retry_failed_saves([](const SignedHeader&) { return false; });
      run_jobs();
    }
  }

  /// Returns the bytes that all jobs have written until the block is held.
  std::size_t hold_block(const BlockPtr& block, EarlyOffer offer = {}) {
    writer->save_block(block, std::move(offer), /*is_refused=*/[] { return false; });
    std::size_t written_bytes = 0;
    while (!store->find_entry(block->block_id) && !jobs.empty()) written_bytes += run_job();
    EXPECT_TRUE(has_intact_block(*store, block));
    return written_bytes;
  }

  /// Appends the transactions below end_index in parts of 500, as a draft or as segments.
  EarlyOffer write_parts(const Block& block, std::size_t end_index, bool is_background = false) {
    EarlyWriteQueue& queue = writer->get_early_writes();
    const EarlyDataPtr data = queue.create_data(is_background);
    for (std::size_t begin = 0; begin < end_index; begin += 500) {
      std::vector<Bytes> transactions;
      for (std::size_t transaction_index = begin; transaction_index < begin + 500;
           ++transaction_index) {
        const ByteSpan transaction = block.body.get_transaction(transaction_index);
        transactions.emplace_back(transaction.begin(), transaction.end());
      }
      const BlockPtr part = make_test_block(transactions);
      const BlockPtr received_part = is_background ? part : scatter_test_block(*part);
      queue.append_body(*data, {received_part, &received_part->body});
    }
    return {data, {{0, 0, block.body.offsets[end_index]}}};
  }

  void expect_durable_block(const BlockPtr& block) {
    jobs.clear();
    writer.reset();
    restart();
    EXPECT_TRUE(has_intact_block(*store, block));
  }

  std::uint64_t get_reference_save_count() { return get_log().get_status().reference_save_count; }

  std::list<Job> jobs;
  std::optional<StoreClient> client;
  std::optional<BlockIndex> index;
  GrowthLimiter limiter{{}, {}};
  std::optional<HeaderTree> tree;
  std::optional<BlockWriter> writer;
};

class LoggedSave : public testing::Test, public LoggedWriter {
 protected:
  void log_transactions(const Block& logged_block, std::size_t miss_interval = 20) {
    fill_pool(logged_block, miss_interval);
    run_maintenance();
  }

  std::shared_ptr<BlockBody> copy_layout() const {
    return std::make_shared<BlockBody>(
        BlockBody{{}, block->body.offsets, block->body.transaction_ids});
  }

  const std::vector<BlockPtr> chain = make_chain(2, 12'000);
  const BlockPtr block = chain[0];
  const std::size_t list_bytes = block->header.get_list_bytes();
};

TEST_F(LoggedSave, HeldNeedsOnlyTheMissesAndTheBlockFileFollows) {
  log_transactions(*block);
  EXPECT_LT(hold_block(block), list_bytes / 10);
  EXPECT_EQ(run_jobs(), list_bytes);
  EXPECT_EQ(list_paths(".block").size(), 1U);
  EXPECT_EQ(get_log().get_status().deferred_count, 0U);
}

TEST_F(LoggedSave, PartialListLeavesOnlyTheMissesToTheSave) {
  log_transactions(*block);
  EarlyOffer offer =
      writer->write_partial_list({{block, block->body.get_list()}, {}, copy_layout()});
  EXPECT_EQ(run_jobs(), 12'000 * kReferenceBytes);
  EXPECT_LT(hold_block(block, std::move(offer)), list_bytes * 6 / 100);
  expect_durable_block(block);
}

TEST_F(LoggedSave, UnloggedPartialListIsWrittenAsBytes) {
  log_transactions(*chain[1]);
  EarlyOffer offer =
      writer->write_partial_list({{block, block->body.get_list()}, {}, copy_layout()});
  EXPECT_EQ(run_jobs(), list_bytes);
  EXPECT_LT(hold_block(block, std::move(offer)), 100U);
}

TEST_F(LoggedSave, FalseMatchIsNeverReferenced) {
  for (const bool is_list_moved : {false, true}) {
    LoggedWriter node;
    node.fill_pool(*block);
    node.run_maintenance();
    const std::shared_ptr<BlockBody> layout = copy_layout();
    layout->transaction_ids[0] = layout->transaction_ids[1];
    const SharedBytes list{block, block->body.get_list()};
    EarlyOffer offer = node.writer->write_partial_list(
        {is_list_moved ? share_bytes({list.bytes.begin(), list.bytes.end()}) : list, {}, layout});
    node.run_jobs();
    node.hold_block(block, std::move(offer));
    EXPECT_EQ(node.get_reference_save_count(), is_list_moved ? 1U : 0U);
    node.expect_durable_block(block);
  }
}

TEST_F(LoggedSave, MostlyUnloggedBlockGetsItsFileAtOnce) {
  log_transactions(*block, /*miss_interval=*/2);
  EXPECT_EQ(hold_block(block), list_bytes);
  EXPECT_EQ(get_reference_save_count(), 0U);
}

TEST_F(LoggedSave, SegmentsAreReferencedAsTheyArrive) {
  log_transactions(*block);
  EarlyOffer offer = write_parts(*block, 11'000);
  EXPECT_LT(run_jobs(), list_bytes / 10);
  EXPECT_LT(hold_block(block, std::move(offer)), list_bytes / 100);
  expect_durable_block(block);
}

TEST_F(LoggedSave, UnloggedSegmentsAreWrittenAsBytes) {
  log_transactions(*chain[1]);
  EarlyOffer offer = write_parts(*block, 12'000);
  EXPECT_EQ(run_jobs(), list_bytes);
  EXPECT_LT(hold_block(block, std::move(offer)), 100U);
  EXPECT_EQ(get_reference_save_count(), 0U);
}

TEST_F(LoggedSave, ScatteredBlockIsSavedInEveryWayWithoutACopyOfItsList) {
  const BlockPtr source = make_chain(1, 21'000)[0];
  ASSERT_GT(source->header.get_list_bytes(), BlockBody::kListPartBytes);
  for (const auto& [is_logged, early_count] : {std::pair(true, 0), {false, 0}, {false, 1'000}}) {
    LoggedWriter node;
    if (is_logged) node.fill_pool(*source);
    node.run_maintenance();
    const BlockPtr scattered = scatter_test_block(*source);
    EarlyOffer offer = early_count > 0 ? node.write_parts(*source, early_count) : EarlyOffer{};
    node.run_jobs();
    node.writer->save_block(scattered, std::move(offer), /*is_refused=*/[] { return false; });
    node.run_jobs();
    EXPECT_EQ(node.get_reference_save_count(), is_logged ? 1U : 0U);
    EXPECT_EQ(node.list_paths(".block").size(), 1U);
    EXPECT_EQ(scattered->body.scattered_list->copy.size(), 0U);
    node.expect_durable_block(source);
  }
}

TEST_F(LoggedSave, SequenceNumbersOfTheMatchServeAfterTheRemovalButNotAfterTheirExpiry) {
  for (const bool has_expired : {false, true}) {
    LoggedWriter node;
    node.fill_pool(*block);
    node.run_maintenance();
    const auto matched =
        std::make_shared<Block>(Block{*block, build_block_body(block->body.get_list())});
    matched->body.log_sequences.resize(12'000);
    node.pool->find_log_sequences(block->body.transaction_ids, matched->body.log_sequences);
    matched->body.log_sequences[1] = 0;
    node.pool->remove_transactions(std::span(block->body.transaction_ids).subspan(2));
    if (has_expired) {
      node.get_log().remove_unused_files(/*keeps_log=*/false);
      node.fill_pool(*chain[1]);
      node.run_maintenance();
    }
    EXPECT_EQ(node.hold_block(matched) < list_bytes / 10, !has_expired);
    node.expect_durable_block(block);
  }
}

TEST_F(LoggedSave, SegmentsOfAnotherListAreDiscarded) {
  log_transactions(*block);
  log_transactions(*chain[1]);
  EarlyOffer offer = write_parts(*chain[1], 3'000);
  offer.extents.clear();
  run_jobs();
  EXPECT_LT(hold_block(block, std::move(offer)), list_bytes / 10);
  run_maintenance();
  EXPECT_FALSE(get_log().get_status().has_abandoned_writes);
  expect_durable_block(block);
}

TEST_F(LoggedSave, DraftUsesReferencesOnlyIfMuchOfItIsUnwritten) {
  log_transactions(*block);
  log_transactions(*chain[1]);
  EarlyOffer offer = write_parts(*block, 11'500, /*is_background=*/true);
  run_jobs();
  EXPECT_LT(hold_block(block, std::move(offer)), list_bytes / 20);
  EXPECT_EQ(get_reference_save_count(), 0U);
  offer = write_parts(*chain[1], 2'000, /*is_background=*/true);
  run_jobs();
  EXPECT_LT(hold_block(chain[1], std::move(offer)), list_bytes / 10);
  expect_durable_block(chain[1]);
}

TEST_F(LoggedSave, FailedReferenceFileFallsBackToTheBlockFile) {
  log_transactions(*block);
  disk.schedule_io_error(1);
  EXPECT_GT(hold_block(block), list_bytes);
  EXPECT_EQ(writer->get_storage_error(), "");
  expect_durable_block(block);
}

TEST_F(LoggedSave, SaveWaitsForAtMostOneShortBackgroundJob) {
  LoggedWriter node(PoolLogMode::kOn, /*disk_write_rate=*/4e6);
  for (const BlockPtr& pooled_block : chain) node.fill_pool(*pooled_block);
  node.run_maintenance();
  node.hold_block(block);
  TestRandom random(2);
  node.fill_pool(*make_random_block(random, 12'000));
  node.run_job();
  EXPECT_LT(node.hold_block(chain[1]), list_bytes / 10 + (256 << 10));
  EXPECT_EQ(node.get_log().get_status().deferred_count, 2U);
  EXPECT_GT(node.run_jobs(), 2 * list_bytes);
  EXPECT_EQ(node.list_paths(".block").size(), 2U);
}

TEST_F(LoggedSave, DeferredBlocksAreBoundedWhileTheirFilesFail) {
  const std::vector<BlockPtr> blocks = make_chain(70, 400);
  for (const BlockPtr& pooled_block : blocks) fill_pool(*pooled_block);
  run_maintenance();
  for (const BlockPtr& held_block : blocks) {
    hold_block(held_block);
    disk.set_sync_failure(true);
    run_jobs();
    disk.set_sync_failure(false);
  }
  EXPECT_EQ(get_log().get_status().deferred_count, 64U);
  EXPECT_EQ(list_paths(".block").size(), 6U);
  run_maintenance(2);
  EXPECT_EQ(list_paths(".block").size(), blocks.size());
}

TEST_F(LoggedSave, RestartCompletesTheFileAndRestoresThePoolForTwoMinutes) {
  log_transactions(*block);
  hold_block(block);
  expect_durable_block(block);
  start_writer();
  run_jobs();
  EXPECT_EQ(list_paths(".block").size(), 1U);
  EXPECT_EQ(pool->get_transaction_count(), 11'400U);
  pool->add_transactions(block->body.get_list().first(block->body.offsets[3]));
  run_maintenance(230);
  EXPECT_EQ(pool->get_transaction_count(), 11'400U);
  run_maintenance(10);
  EXPECT_EQ(pool->get_transaction_count(), 3U);
}

TEST_F(LoggedSave, AutomaticModeLogsOnlyWhileBlocksWouldWaitForTheDisk) {
  LoggedWriter fast_node(PoolLogMode::kAuto, 1e9), off_node(PoolLogMode::kOff, 1e7);
  LoggedWriter slow_node(PoolLogMode::kAuto, 1e7);
  for (LoggedWriter* node : {&fast_node, &off_node, &slow_node}) {
    // The pool's growth predicts the first block, and that one the second.
    for (const BlockPtr& held_block : chain) {
      node->fill_pool(*held_block);
      node->run_maintenance();
      node->hold_block(held_block);
      node->run_maintenance();
    }
    EXPECT_EQ(node->get_reference_save_count(), node == &slow_node ? 2U : 0U);
    EXPECT_EQ(node->list_paths(".log").empty(), node != &slow_node);
  }
  for (const BlockPtr& small_block : make_chain(16, 10)) slow_node.hold_block(small_block);
  slow_node.run_maintenance(121);
  EXPECT_FALSE(slow_node.writer->is_pool_log_active());
  EXPECT_TRUE(slow_node.list_paths(".log").empty());
}

}  // namespace
}  // namespace blockrelay
