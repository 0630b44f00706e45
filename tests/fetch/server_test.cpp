#include "fetch/server.h"

#include <gtest/gtest.h>

#include "fetch/audit_request_id.h"
#include "tests/fetch/recording_transport.h"
#include "tests/support/blocks.h"

namespace blockrelay {
namespace {

/// Every block is on a disk that reads one chunk per millisecond. Link 9 is the correct peer.
struct FetchServerTest : testing::Test, BlockLookup, JobRunner {
  static constexpr LinkId kCorrectLink = 9;

  BlockPtr find_cached_block(const BlockId&) const override { return nullptr; }
  bool may_have_block(const BlockId&) const override { return true; }
  void submit_job(Job job) override { jobs.push_back(std::move(job)); }

  void send_request(LinkId link_id, RequestKind kind = RequestKind::kTransactions) {
    ++request_id;
    server.handle_request(now, link_id, {request_id, {}, kind, request_id, ChunkMask(1)});
  }

  void run_disk() {
    now += 1ms;
    server.handle_timeout(now);
    if (context.actions.empty()) return;
    const auto read = std::get<Fetcher::ReadChunk>(context.actions.front());
    context.actions.pop_front();
    read_bytes += chunk_list.bytes.size();
    server.handle_read_result(now, {read.block_id, read.chunk_index},
                              {.chunk = parse_verified_chunk(chunk_list)});
  }

  TimePoint now{1s};
  RecordingTransport transport;
  FetchContext context{*this, transport, *this};
  FetchServer server{context};
  std::vector<Job> jobs;
  SharedBytes chunk_list =
      share_bytes(make_transaction_list(std::vector{Bytes(1), Bytes(4 << 20)}));
  std::uint32_t request_id = 0;
  std::size_t read_bytes = 0;
};

TEST_F(FetchServerTest, LimitsTheReadsOfASubnetThatCancelsAndReconnects) {
  for (LinkId link_id = 0; now < TimePoint(11s); link_id = get_next_generation(link_id)) {
    server.add_peer(now, link_id, /*network_group=*/1);
    send_request(link_id);
    server.handle_cancellation(now, link_id, {request_id});
    server.remove_peer(link_id);
    run_disk();
  }
  EXPECT_NEAR(read_bytes, 4.4e9, 0.1e9);  // The disk could read 42 GB.
  server.add_peer(now, kCorrectLink, /*network_group=*/2);
  send_request(kCorrectLink);
  run_disk();
  EXPECT_EQ(transport.messages[kCorrectLink].size(), 1);
}

TEST_F(FetchServerTest, GivesEachSubnetAnEqualShareOfABusyDisk) {
  chunk_list = share_bytes(make_transaction_list(std::vector<Bytes>{Bytes(1)}));
  for (LinkId link_id = 0; link_id <= kCorrectLink; ++link_id) {
    server.add_peer(now, link_id, /*network_group=*/link_id / 3);
    for (int index = 0; index < 1'000; ++index) send_request(link_id);
  }
  for (int index = 0; index < 1'000; ++index) run_disk();
  EXPECT_GT(transport.messages[kCorrectLink].size(), 180);
}

TEST_F(FetchServerTest, ACancellationRemovesOnlyItsRequest) {
  server.add_peer(now, kCorrectLink, /*network_group=*/1);
  for (int index = 0; index < 3; ++index) send_request(kCorrectLink);
  for (const std::uint64_t cancelled_id : {0, 2, 2, 99})
    server.handle_cancellation(now, kCorrectLink, {cancelled_id});
  for (int index = 0; index < 10; ++index) run_disk();
  const auto parts = transport.get_messages<FetchReplyPart>(kCorrectLink);
  ASSERT_EQ(parts.size(), 2);
  EXPECT_EQ(parts[0].request_id, 1);
  EXPECT_EQ(parts[1].request_id, 3);
}

TEST_F(FetchServerTest, RequestIdsAffectOnlyTheirSendersRequests) {
  for (const LinkId link_id : {LinkId{0}, kCorrectLink})
    server.add_peer(now, link_id, /*network_group=*/link_id);
  for (const LinkId link_id : {kCorrectLink, LinkId{0}, LinkId{0}}) {
    request_id = 0;
    send_request(link_id);
  }
  for (int index = 0; index < 3; ++index) server.handle_cancellation(now, 0, {request_id});
  for (int index = 0; index < 10; ++index) run_disk();
  EXPECT_TRUE(transport.messages[0].empty());
  EXPECT_EQ(transport.messages[kCorrectLink].size(), 1);
}

TEST_F(FetchServerTest, OneAuditPrecedesTheRemainderOfALargeReply) {
  server.add_peer(now, kCorrectLink, /*network_group=*/1);
  server.handle_request(now, kCorrectLink, {1, {}, RequestKind::kTransactions, 0, ChunkMask(2)});
  run_disk();
  const std::size_t earlier_part_count = transport.messages[kCorrectLink].size();
  ASSERT_GT(earlier_part_count, 0);
  for (const std::uint64_t audit_id : {kFirstAuditRequestId, kFirstAuditRequestId + 1}) {
    server.handle_request(now, kCorrectLink,
                          {audit_id, {}, RequestKind::kTransactions, 1, ChunkMask(1)});
  }
  for (int index = 0; index < 200; ++index) run_disk();
  const auto parts = transport.get_messages<FetchReplyPart>(kCorrectLink);
  ASSERT_EQ(parts.size(), (4 << 20) / kReplyPartBytes + 3);
  EXPECT_EQ(parts.at(earlier_part_count).request_id, kFirstAuditRequestId);
  EXPECT_EQ(parts.back().request_id, kFirstAuditRequestId + 1);
}

TEST_F(FetchServerTest, HashesAChunkFromDiskInAJob) {
  server.add_peer(now, kCorrectLink, /*network_group=*/1);
  send_request(kCorrectLink, RequestKind::kShortIds);
  for (int index = 0; index < 10; ++index) run_disk();
  EXPECT_TRUE(transport.messages[kCorrectLink].empty());
  ASSERT_EQ(jobs.size(), 1);
  jobs[0].run();
  jobs[0].complete(now);
  server.handle_timeout(server.get_next_deadline());
  EXPECT_EQ(transport.get_messages<FetchReplyPart>(kCorrectLink).at(0).payload.size(), 2 * 6);
}

}  // namespace
}  // namespace blockrelay
