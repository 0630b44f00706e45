#include "tests/faults/fault_test.h"

namespace blockrelay {
namespace {

struct Repair : FaultTest {};

TEST_F(Repair, RetainedStreamDoesNotPostponeTheFetchOfADamagedBlock) {
  const BlockPtr correct_block = publish_correct_block();
  ASSERT_TRUE(run_until_delivered(correct_block));
  const FaultNode& node = correct_nodes[0];
  node.get_engine().report_damaged_block(events.get_time(), get_block_reference(*correct_block));
  ASSERT_EQ(node.get_status().damaged_block_count, 1);
  EXPECT_TRUE(events.run_until([&] { return node.get_status().damaged_block_count == 0; }, 3s));
}

TEST_F(Repair, FetchSuppliesABlockWhoseHopsCarryDisjointStripes) {
  for (FaultNode& node : correct_nodes) {
    node.datagram_filter = [is_producer = &node == &correct_nodes[3]](OutgoingDatagram& datagram) {
      const auto tag = std::bit_cast<DatagramTag>(datagram.tag);
      return tag.type != DatagramType::kSymbol || (tag.index % kMaxStripeCount >= 5) == is_producer;
    };
  }
  EXPECT_TRUE(run_until_delivered(publish_correct_block()));
  EXPECT_GT(correct_nodes[0].get_engine().get_counters().fetch_fallback_count, 0);
}

}  // namespace
}  // namespace blockrelay
