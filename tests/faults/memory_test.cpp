#include <gtest/gtest.h>

#include "peers/address_book.h"
#include "tests/faults/allocation_counter.h"
#include "tests/faults/harness/fault_network.h"
#include "tests/faults/harness/forged_stream.h"

namespace blockrelay {
namespace {

struct NodeMemory {
  std::int64_t held_block_count = 0;
  /// Directly after the last block.
  std::int64_t loaded_bytes = 0;
  /// After every stream has expired.
  std::int64_t idle_bytes = 0;
};

/// All have one size, so the block cache has the same size at each measurement.
BlockPtr make_small_block(TestRandom& random, const Block* parent) {
  return make_test_block(make_random_transactions(random, 20, 213, 213), {parent});
}

/// Sends the manifest and too few of the body's symbols.
void abandon_block(FaultNetwork& network, TestRandom& random, const Block* parent) {
  const ForgedStream stream(*make_random_block(random, 400, {parent, kFaultyKeyIndex}));
  network.reconnect_faulty_node();
  network.broadcast_datagrams(std::array{stream.make_announcement()});
  network.broadcast_datagrams(stream.make_rounds(0, 1));
}

/// Every 10 heights have one fork, one abandoned block, one new node ID and one replaced link.
NodeMemory measure_chain_memory(std::size_t height_count) {
  TestRandom random(1);
  FaultNetwork network(/*correct_node_count=*/4);
  network.faulty_node.exchanges_datagrams = network.faulty_node.exchanges_messages = false;
  std::deque<FaultNode>& nodes = network.correct_nodes;
  // Fills the address book, which would otherwise reach its limit only at height 10,000.
  for (std::size_t index = 0; index < AddressBook::kMaxEntryCount; ++index) {
    network.reconnect_faulty_node();
  }
  BlockPtr tip;
  for (std::size_t index = 0; index < height_count; ++index) {
    FaultNode& producer = nodes[index % nodes.size()];
    FaultNode& peer = nodes[(index + 1) % nodes.size()];
    if (index % 10 == 1) peer.publish_block(make_small_block(random, tip.get()));
    if (index % 10 == 4) abandon_block(network, random, tip.get());
    tip = make_small_block(random, tip.get());
    producer.publish_block(tip);
    network.events.advance_time(25ms);
    if (index % 10 == 7) {
      producer.disconnect_from_node(peer);
      producer.connect_to_node(peer);
    }
    network.events.advance_time(175ms);
    EXPECT_TRUE(network.run_until_delivered(tip)) << "height=" << tip->header.height;
  }
  network.check_invariants();
  EXPECT_GT(nodes[0].get_engine().get_counters().released_block_count, height_count / 20);
  NodeMemory memory{static_cast<std::int64_t>(nodes[0].get_status().held_block_count)};
  memory.loaded_bytes = stop_and_measure_memory(nodes[0]);
  network.events.advance_time(40s);
  EXPECT_EQ(nodes[1].get_status().assembling_block_count, 0);
  EXPECT_EQ(nodes[1].get_engine().get_counters().released_block_count, height_count / 10);
  memory.idle_bytes = stop_and_measure_memory(nodes[1]);
  return memory;
}

TEST(Memory, IsFlatOverAThousandBlocks) {
  // Containers allocate in steps, such as the 512 B of a deque.
  constexpr std::int64_t kMaxBytesPerBlock = 2;
  // The streams in progress differ by a few batches between the two measurements.
  constexpr std::int64_t kLoadToleranceBytes = 128 << 10;

  const NodeMemory early = measure_chain_memory(300);
  const std::int64_t initial_bytes = measure_allocated_bytes();
  const NodeMemory late = measure_chain_memory(1'300);
  EXPECT_EQ(measure_allocated_bytes(), initial_bytes) << "memory has outlived the nodes";

  const std::int64_t added_count = late.held_block_count - early.held_block_count;
  ASSERT_EQ(added_count, 1'100);
  EXPECT_LE(late.idle_bytes - early.idle_bytes, kMaxBytesPerBlock * added_count);
  EXPECT_LE(late.loaded_bytes - early.loaded_bytes, kLoadToleranceBytes);
  for (const NodeMemory& memory : {early, late}) {
    const std::string suffix = "_bytes_at_" + std::to_string(memory.held_block_count);
    RecordProperty("loaded" + suffix, std::to_string(memory.loaded_bytes));
    RecordProperty("idle" + suffix, std::to_string(memory.idle_bytes));
  }
}

TEST(Memory, IsFlatWhileEverySaveFails) {
  const auto measure_memory = [](std::size_t large_block_count) {
    TestRandom random(1);
    FaultNetwork network(/*correct_node_count=*/2);
    FaultNode& receiver = network.correct_nodes[1];
    receiver.store.failure = MemoryStore::Failure::kWrite;
    // These fill the queue of unsaved blocks.
    for (std::size_t count = 0; count < 256; ++count) {
      network.correct_nodes[0].publish_block(make_random_block(random, 1));
      network.events.advance_time(20ms);
    }
    // The pool supplies enough of each large block for an early write.
    std::vector<Bytes> transactions = make_random_transactions(random, 300, 8'000, 8'000);
    network.fill_pools(transactions);
    for (std::size_t count = 0; count < large_block_count; ++count) {
      transactions.back() = make_random_bytes(random, 100'000);
      network.correct_nodes[0].publish_block(make_test_block(transactions));
      network.events.advance_time(1s);
    }
    network.events.advance_time(30s);
    EXPECT_EQ(receiver.get_status().unsaved_block_count, 256u);
    return stop_and_measure_memory(receiver);
  };
  EXPECT_LT(measure_memory(8) - measure_memory(4), 1 << 20);
}

}  // namespace
}  // namespace blockrelay
