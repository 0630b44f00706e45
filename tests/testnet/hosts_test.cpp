#include <gtest/gtest.h>

#include "testnet/hosts/shared_clock.h"
#include "testnet/report/host_results.h"
#include "testnet/runner/host_capacity.h"

namespace blockrelay::testnet {
namespace {

TEST(SharedClock, StaysMonotonicAndWithinItsErrorBoundUnderDriftAndAsymmetricDelays) {
  const auto read_true_clock = [](TimePoint time) {
    return time + 5h + time.time_since_epoch() / 20'000;
  };
  Random random(1);
  SharedClock clock;
  TimePoint now{1h};
  for (std::size_t index = 0; index < 3'000; ++index, now += 200ms) {
    const double max_delay_s = index % 10 == 0 ? 200e-6 : 50e-3;
    const TimePoint read_time = now + from_seconds(random.draw_uniform(0, max_delay_s));
    const TimePoint receive_time = read_time + from_seconds(random.draw_uniform(0, 200e-6));
    const bool was_synchronised = clock.has_initial_samples();
    const TimePoint estimate = clock.to_shared_time(receive_time);
    clock.add_sample(now, read_true_clock(read_time), receive_time);
    if (!was_synchronised) continue;
    ASSERT_EQ(clock.to_shared_time(receive_time), estimate);
    ASSERT_LE(std::chrono::abs(estimate - read_true_clock(receive_time)), clock.get_max_error());
  }
  EXPECT_LT(clock.get_max_error(), 1ms);
}

TEST(HostResults, MergeKeepsViolationsAndAddsTotals) {
  const Plan plan = create_plan({.network = {.node_count = 4}, .faults = {{}}});
  RunRecord first(plan), second(plan);
  first.final_traffic.delivered_bytes = 5;
  second.final_traffic.delivered_bytes = 7;
  first.fault_intervals[0].start = TimePoint(2s);
  second.fault_intervals[0].start = TimePoint(1s);
  second.fault_effects[0].has_running_node = true;
  second.nodes[3].logs[0].held_times[1] = TimePoint(9s);
  second.violations.push_back({.promise = 2, .node = 3, .message = "lost"});
  const std::vector<NodeIndex> nodes = HostShare{1, 2}.list_nodes(4);
  const Bytes input = serialize_host_record(second, nodes);

  merge_host_record(input, nodes, first);
  EXPECT_EQ(first.final_traffic.delivered_bytes, 12u);
  EXPECT_EQ(first.fault_intervals[0].start, TimePoint(1s));
  EXPECT_TRUE(first.fault_effects[0].has_running_node);
  EXPECT_EQ(first.nodes[3].get_held_time(1), TimePoint(9s));
  EXPECT_EQ(first.violations.at(0).message, "lost");
  EXPECT_EQ(first.host.host_count, 2u);
  EXPECT_ANY_THROW(merge_host_record(ByteSpan(input).first(input.size() / 2), nodes, first));
}

TEST(HostCapacity, PrunesOrRefusesARunThatDoesNotFit) {
  const Plan plan = create_plan({.network = {.node_count = 100}, .workload = {.block_count = 50}});
  const IndexedTransactions block{.list = Bytes(10'000'000)};
  const auto check_usage = [&](std::size_t host_count, std::uint64_t memory_gb,
                               std::uint64_t disk_gb) {
    return check_planned_usage(plan, block, {0, host_count}, {memory_gb << 30, disk_gb << 30});
  };
  EXPECT_FALSE(check_usage(1, 8, 100));
  EXPECT_TRUE(check_usage(1, 8, 10));
  EXPECT_THROW(check_usage(1, 8, 3), std::runtime_error);
  EXPECT_THROW(check_usage(1, 2, 100), std::runtime_error);
  EXPECT_TRUE(check_usage(4, 2, 3));
}

}  // namespace
}  // namespace blockrelay::testnet
