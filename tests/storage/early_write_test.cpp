// Blocks whose known bytes are written before their save.
#include "index/block_writer.h"
#include "testnet/disk/memory_file_system.h"
#include "tests/storage/store_helpers.h"
#include "tests/support/errors.h"

namespace blockrelay {
namespace {

class EarlyWrites : public testing::Test, public JobRunner {
 protected:
  void submit_job(Job job) override { jobs.push_back(std::move(job)); }

  void run_jobs() {
    while (!jobs.empty()) {
      const Job job = std::move(jobs.front());
      jobs.pop_front();
      job.run();
      job.complete({});
    }
  }

  /// Queues the block's whole list.
  EarlyDataPtr write_list() {
    EarlyDataPtr data = queue.create_data(/*is_background=*/false);
    queue.append_bytes(*data, block, std::array{list});
    return data;
  }

  void check_every_read() {
    Bytes chunks;
    for (std::size_t index = 0; index < block->body.chunk_roots.size(); ++index) {
      WireWriter(chunks).write_bytes(store.read_chunk(block->block_id, index));
    }
    EXPECT_TRUE(are_bytes_equal(chunks, list));
    EXPECT_TRUE(are_bytes_equal(store.read_block(block->block_id)->body.get_list(), list));
    EXPECT_TRUE(are_bytes_equal(store.read_transaction_list(block->block_id, 7, 700'001).bytes,
                                list.subspan(7, 700'001)));
  }

  std::list<Job> jobs;
  MemoryFileSystem disk{1};
  DiskBlockStore store{make_store_options(), disk};
  const std::uint64_t initial_bytes = disk.get_used_bytes();
  StoreClient client{store, *this};
  EarlyWriteQueue queue{client};
  TestRandom random{1};
  const BlockPtr block = make_random_block(random, 12'000);
  const ByteSpan list = block->body.get_list();
};

TEST_F(EarlyWrites, EveryReadReturnsTheListAtAnyMissRateAndOrder) {
  for (const int miss_percent : {0, 5, 95, 100}) {
    for (const bool is_shuffled : {false, true}) {
      SCOPED_TRACE(miss_percent);
      const KnownParts known = select_known_parts(random, *block, miss_percent, is_shuffled);
      const auto early_write = store.begin_early_write();
      early_write->append_bytes(std::span(known.parts).first(known.parts.size() / 9));
      early_write->append_bytes(std::span(known.parts).subspan(known.parts.size() / 9));
      store.finish_early_write(block, *early_write, known.extents);
      check_every_read();
    }
  }
}

TEST_F(EarlyWrites, SaveWritesOnlyTheMissingBytes) {
  const KnownParts known = select_known_parts(random, *block, 5);
  const EarlyDataPtr data = queue.create_data(/*is_background=*/false);
  queue.append_bytes(*data, block, known.parts);
  run_jobs();
  const std::uint64_t early_bytes = disk.get_used_bytes();
  const EarlyBytes bytes = queue.take_bytes(*data, known.extents, list.size());
  ASSERT_TRUE(bytes.early_write);
  store.finish_early_write(block, *bytes.early_write, bytes.extents);
  EXPECT_LT(disk.get_used_bytes() - early_bytes, list.size() / 12);
  EXPECT_FALSE(queue.take_bytes(*data, known.extents, list.size()).early_write);
  check_every_read();
}

TEST_F(EarlyWrites, SaveAfterAFalseMatchReplacesOnlyItsExtent) {
  const auto partial_list = std::make_shared<Bytes>(list.begin(), list.end());
  (*partial_list)[1'000'000] ^= 1;
  std::vector<ByteRange> missing_ranges;
  for (std::size_t offset = 100; offset + 100 < list.size(); offset += 30'000) {
    missing_ranges.push_back({offset, offset + 100});
  }
  BlockIndex index(store.load_state(/*max_event_count=*/16), /*capacity=*/16);
  GrowthLimiter limiter({}, {});
  HeaderTree tree(index, limiter, [] {});
  BlockWriter writer(index, tree, client,
                     /*is_stream_starting=*/[](const BlockId&) { return false; });
  EarlyOffer offer = writer.write_partial_list({{partial_list, *partial_list}, missing_ranges});
  run_jobs();
  const std::uint64_t early_bytes = disk.get_used_bytes();
  writer.save_block(block, std::move(offer), /*is_refused=*/[] { return false; });
  run_jobs();
  check_every_read();
  EXPECT_LT(disk.get_used_bytes() - early_bytes, list.size() / 8);
}

TEST_F(EarlyWrites, SaveMayOvertakeAnAppend) {
  const auto early_write = store.begin_early_write();
  early_write->append_bytes(std::array{list.first(100'000)});
  store.finish_early_write(block, *early_write, std::array{ListExtent{0, 0, list.size()}});
  early_write->append_bytes(std::array{list.subspan(100'000)});
  check_every_read();
  EXPECT_LT(disk.get_used_bytes() - initial_bytes, list.size() + 20'000);
}

TEST_F(EarlyWrites, DeletedFileIsNotAdopted) {
  const auto early_write = store.begin_early_write();
  early_write->append_bytes(std::array{list});
  disk.remove_file("/data/blocks/15.incoming");
  const std::array extents{ListExtent{0, 0, list.size()}};
  EXPECT_THROW(store.finish_early_write(block, *early_write, extents), StorageError);
  store.finish_early_write(block, *early_write, extents);
  check_every_read();
}

TEST_F(EarlyWrites, ScatteredOrMostlyUnusedDataIsNotAdopted) {
  const EarlyDataPtr data = write_list();
  const KnownParts shuffled = select_known_parts(random, *block, 0, /*is_shuffled=*/true);
  EXPECT_FALSE(queue.take_bytes(*data, shuffled.extents, list.size()).early_write);
  EXPECT_FALSE(queue.take_bytes(*data, {{0, 0, list.size() / 2}}, list.size()).early_write);
  EXPECT_EQ(queue.take_bytes(*data, {{0, 0, list.size()}}, list.size()).byte_count, list.size());
}

TEST_F(EarlyWrites, AbandonedDataFreesItsSpace) {
  const EarlyDataPtr retained_data = write_list();
  write_list();
  run_jobs();
  EXPECT_GT(disk.get_used_bytes() - initial_bytes, list.size() * 3 / 2);
  queue.remove_unused_data();
  run_jobs();
  EXPECT_LT(disk.get_used_bytes() - initial_bytes, list.size() * 3 / 2);
  queue.abandon_all_data();
  queue.append_bytes(*retained_data, block, std::array{list});
  run_jobs();
  EXPECT_EQ(disk.get_used_bytes(), initial_bytes);
}

TEST(EarlyWriteFault, HeldBlockSurvivesAFaultAtEachOperationAndAPowerLoss) {
  TestRandom random(1);
  const BlockPtr block = make_random_block(random, 400);
  const KnownParts known = select_known_parts(random, *block, 20);
  std::map<bool, int> count_by_confirmation;
  for (std::uint64_t seed = 0; seed < 160; ++seed) {
    SCOPED_TRACE(seed);
    MemoryFileSystem disk(seed);
    std::optional<DiskBlockStore> store(std::in_place, make_store_options(), disk);
    const std::uint64_t operation_index = seed / 2 % 40;
    seed % 2 == 0 ? disk.schedule_crash(operation_index) : disk.schedule_io_error(operation_index);
    const auto is_successful = [](const std::function<void()>& operation) -> bool {
      return !throws_error<StorageError>(operation, "");
    };
    const auto early_write = store->begin_early_write();
    is_successful([&] { early_write->append_bytes(known.parts); });
    const bool is_confirmed = is_successful([&] {
      store->finish_early_write(block, *early_write, known.extents);
      store->append_events(std::array{make_event(BlockState::kHeld, *block)},
                           std::array<SignedHeader, 1>{*block});
    });
    ++count_by_confirmation[is_confirmed];
    disk.lose_power();
    store.reset();
    disk.restart();
    disk.schedule_io_error(UINT32_MAX);  // Replaces an error that the save did not reach.
    store.emplace(make_store_options(), disk);
    if (is_confirmed || store->find_entry(block->block_id)) {
      ASSERT_TRUE(has_intact_block(*store, block));
    }
  }
  EXPECT_EQ(count_by_confirmation.size(), 2U);
}

}  // namespace
}  // namespace blockrelay
