// The fixture of the tests with one faulty node.
#pragma once

#include <gtest/gtest.h>

#include "tests/faults/harness/fault_network.h"
#include "tests/faults/harness/forged_stream.h"

namespace blockrelay {

/// The pools lack every 20th transaction of block. A test fails if a correct node is banned.
struct FaultTest : testing::Test, FaultNetwork {
  FaultTest() {
    std::vector<Bytes> pool_transactions;
    for (std::size_t index = 0; index < transactions.size(); ++index) {
      if (index % kMissInterval != 0) pool_transactions.push_back(transactions[index]);
    }
    fill_pools(pool_transactions);
    events.advance_time(2s);  // The transports measure their links.
  }

  void TearDown() override { check_invariants(); }

  /// Publishes a block of the correct producer, two hops from the faulty node's peers.
  BlockPtr publish_correct_block() {
    BlockPtr correct_block = make_test_block(transactions, {.extra = make_random_bytes(random, 8)});
    correct_nodes[3].publish_block(correct_block);
    return correct_block;
  }

  std::uint64_t count_fetch_fallbacks() const {
    std::uint64_t count = 0;
    for (const FaultNode& node : correct_nodes) {
      count += node.get_engine().get_counters().fetch_fallback_count;
    }
    return count;
  }

  static constexpr std::size_t kMissInterval = 20;

  TestRandom random{1};
  const std::vector<Bytes> transactions = make_random_transactions(random, 4'000);
  const BlockPtr block = make_test_block(transactions, {.key_index = kFaultyKeyIndex});
};

}  // namespace blockrelay
