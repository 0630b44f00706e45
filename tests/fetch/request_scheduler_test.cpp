#include "fetch/request_scheduler.h"

#include <gtest/gtest.h>

#include "tests/compact/harness/assembly_harness.h"
#include "tests/fetch/recording_transport.h"

namespace blockrelay {
namespace {

struct RequestSchedulerTest : testing::Test {
  void add_peer(LinkId link_id, Duration rtt) {
    transport.statistics[link_id] = {.min_rtt = rtt, .smoothed_rtt = rtt};
    pipelines.try_emplace(link_id, transport, link_id, link_id);
    for (BlockDownload& download : downloads) download.add_holder(link_id);
  }

  /// The block's parent is not being downloaded.
  BlockId add_download(std::size_t transaction_count, std::uint64_t height = 1,
                       FetchMode mode = FetchMode::kMatched) {
    const SignedHeader parent{{.height = height - 1}};
    const BlockPtr block =
        make_random_block(random, transaction_count, {height > 1 ? &parent : nullptr});
    auto& harness = harnesses.emplace_back(block, PoolSnapshot());
    BlockDownload& download = downloads.emplace_back(*harness.assembly, /*seed=*/1);
    for (const auto& [link_id, pipeline] : pipelines) download.add_holder(link_id);
    download.start_fetch(now, mode);
    scheduler.add_download(download);
    return harness.source_block->block_id;
  }

  std::vector<FetchRequest> get_requests(LinkId link_id) {
    return transport.get_messages<FetchRequest>(link_id);
  }

  const TimePoint now{1s};
  TestRandom random{1};
  RecordingTransport transport;
  std::list<AssemblyHarness> harnesses;
  std::list<BlockDownload> downloads;
  PipelineMap pipelines;
  FetchCounters counters;
  RequestScheduler scheduler{pipelines, counters};
};

TEST_F(RequestSchedulerTest, RequestsEachTransactionOnce) {
  for (const LinkId link_id : {1, 2, 3}) add_peer(link_id, 100ms);
  add_download(12 * kChunkTransactionCount);
  scheduler.send_requests(now);
  std::vector<ChunkMask> masks(12);
  for (const LinkId link_id : {1, 2, 3}) {
    EXPECT_GE(get_requests(link_id).size(), 4);
    for (const FetchRequest& request : get_requests(link_id)) {
      EXPECT_TRUE((masks[request.chunk_index] & request.mask).none());
      masks[request.chunk_index] |= request.mask;
    }
  }
  EXPECT_EQ(masks, std::vector(12, ChunkMask().set()));
}

TEST_F(RequestSchedulerTest, LeavesADistantPeerIdleIfANearOneFinishesSooner) {
  add_peer(1, 250ms);
  add_peer(2, 20ms);
  add_download(500);
  scheduler.send_requests(now);
  EXPECT_TRUE(get_requests(1).empty());
  EXPECT_EQ(get_requests(2).size(), 3);
}

TEST_F(RequestSchedulerTest, RequestsTheNextBlocksInTurnAheadOfAHigherOne) {
  add_peer(1, 100ms);
  const BlockId higher_id = add_download(5'000, /*height=*/50);
  const BlockId large_id = add_download(5'000, /*height=*/3);
  const BlockId small_id = add_download(1'000, /*height=*/11, FetchMode::kWhole);
  scheduler.set_tip_height(10);
  scheduler.send_requests(now);
  const auto requests = get_requests(1);
  ASSERT_GT(requests.size(), 4);
  EXPECT_FALSE(pipelines.at(1).has_window_space());
  EXPECT_EQ(std::ranges::count(requests, higher_id, &FetchRequest::block_id), 0);
  std::map<BlockId, std::size_t> transaction_counts;
  for (const FetchRequest& request : requests) {
    if (transaction_counts[small_id] < 1'000)
      transaction_counts[request.block_id] += request.mask.count();
  }
  EXPECT_EQ(transaction_counts[small_id], 1'000);
  EXPECT_NEAR(transaction_counts[large_id], 1'000, kChunkTransactionCount);
}

TEST_F(RequestSchedulerTest, WindowDoesNotGrowWithTheQueueThatItFills) {
  add_peer(1, 50ms);
  add_download(20'000);
  scheduler.send_requests(now);
  const std::size_t request_count = get_requests(1).size();
  transport.statistics[1] = {.min_rtt = 500ms, .smoothed_rtt = 500ms};
  scheduler.send_requests(now + 10ms);
  EXPECT_EQ(get_requests(1).size(), request_count);
}

TEST_F(RequestSchedulerTest, MovesQueuedRequestsToANewPeer) {
  add_peer(1, 100ms);
  add_download(3'000);
  scheduler.send_requests(now);
  add_peer(2, 100ms);
  scheduler.balance_requests(now);
  EXPECT_NEAR(get_requests(2).size(), 6, 1);
  EXPECT_EQ(transport.get_messages<FetchCancellation>(1).size(), get_requests(2).size());
}

TEST_F(RequestSchedulerTest, CopiesOnlyAnOverdueRequestToAnIdlePeer) {
  add_peer(1, 100ms);
  add_download(100);
  scheduler.send_requests(now);
  add_peer(2, 20ms);
  scheduler.replace_slow_requests(now + 200ms);
  EXPECT_TRUE(get_requests(2).empty());
  scheduler.replace_slow_requests(now + 500ms);
  EXPECT_EQ(get_requests(2).size(), 1);
}

TEST_F(RequestSchedulerTest, ReassignsButNeverCancelsTheRequestsOfAStalledPeer) {
  add_peer(1, 100ms);
  add_download(500);
  scheduler.send_requests(now);
  for (TimePoint time = now; time < now + 1min; time += 1s) scheduler.detect_stalls(time);
  add_peer(2, 100ms);
  scheduler.send_requests(now + 1min);
  EXPECT_EQ(counters.timeout_count, 1);
  EXPECT_EQ(get_requests(2).size(), 3);
  EXPECT_EQ(get_requests(1).size(), 3 + 1);  // The last one is the probe.
  EXPECT_TRUE(transport.get_messages<FetchCancellation>(1).empty());
}

}  // namespace
}  // namespace blockrelay
