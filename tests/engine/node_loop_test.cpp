#include "engine/node_loop.h"

#include <gtest/gtest.h>

#include "tests/engine/test_network.h"
#include "tests/support/stub_transport.h"

namespace blockrelay {
namespace {

/// Has one packet at any time, on an uplink of 4 Mbit/s.
struct BackloggedTransport final : StubTransport {
  const LinkStatistics& get_link_statistics(LinkId) const override { return statistics; }
  double get_uplink_rate() const override { return 0.5e6; }
  bool fill_batch(TimePoint now, PacketBatch& batch) override {
    batch.add_packet(0);
    ++packet_count;
    deadline = now + 100us;
    return false;
  }
  TimePoint get_next_deadline() const override { return deadline; }

  LinkStatistics statistics;
  TimePoint deadline = kNoDeadline;
  std::size_t packet_count = 0;
};

class NodeLoopTest : public testing::Test, protected NodeLoop {
 protected:
  NodeLoopTest() { attach_engine(*network.start_new_node().engine, transport); }

  TimePoint read_clock() const final { return time; }
  void receive_packets() final {}
  bool send_packets(std::span<OutgoingPacket>) final { return is_socket_writable; }

  /// Returns the length of the planned wait.
  Duration run_late_iteration(Duration lateness) {
    const Wait wait = get_next_wait();
    const Duration duration = std::max(wait.deadline, time) - time;
    time += duration + lateness;
    run_iteration(wait, time);
    return duration;
  }

  TestNetwork network;
  BackloggedTransport transport;
  TimePoint time = network.get_time();
  bool is_socket_writable = true;
};

TEST_F(NodeLoopTest, DoesNotTakeItsOwnBatchIntervalForAStall) {
  for (int index = 0; index < 200; ++index) run_late_iteration(3ms);
  EXPECT_FALSE(get_next_wait().is_ended_by_packet);
  EXPECT_EQ(run_late_iteration(3ms), 12ms);
  EXPECT_EQ(transport.get_host_load().get_last_stall_time(), kDistantPast);
}

TEST_F(NodeLoopTest, ReportsOverloadUntilItsWakeupsArePromptAgain) {
  run_late_iteration(10ms);
  EXPECT_EQ(transport.get_host_load().get_last_stall_time(), time);
  EXPECT_FALSE(transport.get_host_load().is_overloaded(time));
  run_late_iteration(50ms);
  EXPECT_TRUE(transport.get_host_load().is_overloaded(time));
  for (const TimePoint end_time = time + 1s; time < end_time;) run_late_iteration(0s);
  EXPECT_FALSE(transport.get_host_load().is_overloaded(time));
}

TEST_F(NodeLoopTest, TakesNoPacketAndIgnoresThePacerWhileTheSocketIsFull) {
  run_late_iteration(0s);
  is_socket_writable = false;
  run_late_iteration(0s);
  EXPECT_GT(run_late_iteration(0s), 100ms);
  EXPECT_EQ(transport.packet_count, 1U);
  is_socket_writable = true;
  run_late_iteration(0s);
  EXPECT_EQ(transport.packet_count, 2U);
}

}  // namespace
}  // namespace blockrelay
