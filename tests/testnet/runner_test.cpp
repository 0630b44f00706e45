#include <gtest/gtest.h>

#include "testnet/runner/api_responses.h"
#include "testnet/runner/transfer_limiter.h"

namespace blockrelay::testnet {
namespace {

TEST(EventStreamParser, AcceptsEverySplitOfTheStream) {
  const NodeEvent expected{.type = "held", .id = "a:1", .block_id = {1}, .height = 3};
  const std::string stream = ": comment\n\nid: a:1\r\nevent:held\ndata: {\"block_id\": \"" +
                             to_hex(expected.block_id) + "\",\ndata: \"parent_id\": \"" +
                             to_hex(expected.parent_id) + "\", \"height\": 3}\n\n";
  for (std::size_t offset = 0; offset < stream.size(); ++offset) {
    EventStreamParser parser;
    EXPECT_TRUE(parser.parse_data(stream.substr(0, offset)).empty());
    EXPECT_TRUE(parser.parse_data(stream.substr(offset) + stream) == std::vector(2, expected));
  }
}

TEST(TransferLimiter, PausedNodeDoesNotBlockOthers) {
  TransferLimiter queue(/*max_active_count=*/1);
  std::vector<NodeIndex> started_nodes;
  for (const NodeIndex node : {0, 0, 1, 2}) {
    queue.add_transfer(node, [&, node] { started_nodes.push_back(node); });
  }
  EXPECT_EQ(started_nodes, std::vector<NodeIndex>{0});
  queue.pause_node(0);
  queue.finish_transfer(1);
  queue.finish_transfer(2);
  queue.resume_node(0);
  EXPECT_EQ(started_nodes, (std::vector<NodeIndex>{0, 1, 2}));
  queue.finish_transfer(0);
  EXPECT_EQ(started_nodes, (std::vector<NodeIndex>{0, 1, 2, 0}));
}

}  // namespace
}  // namespace blockrelay::testnet
