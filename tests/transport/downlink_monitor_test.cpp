#include "transport/downlink_monitor.h"

#include <gtest/gtest.h>

namespace blockrelay {
namespace {

/// Eight links, whose peers' clocks have different offsets.
struct DownlinkMonitorTest : testing::Test {
  DownlinkMonitorTest() { add_packets(8, 0ms); }

  /// Adds one packet to each of the first link_count links.
  void add_packets(LinkId link_count, Duration queue_delay, Duration jitter = 0ms) {
    now += 10ms;
    for (LinkId link_id = 0; link_id < link_count; ++link_id) {
      monitor.add_packet(
          link_id, {.arrival_time = now, .one_way_delay = link_id * 1h + queue_delay}, jitter);
    }
  }

  TimePoint now;
  DownlinkMonitor monitor;
};

TEST_F(DownlinkMonitorTest, AQueueOnHalfOfTheLinksIsASaturationUntilItHasEnded) {
  add_packets(3, 500ms);
  EXPECT_FALSE(monitor.is_saturated(now));
  add_packets(4, 20ms);
  EXPECT_TRUE(monitor.is_saturated(now));
  for (int step = 0; step < 20; ++step) add_packets(8, 0ms);
  EXPECT_FALSE(monitor.is_saturated(now));
}

TEST_F(DownlinkMonitorTest, JitterIsNoQueue) {
  add_packets(8, 20ms, /*jitter=*/20ms);
  EXPECT_FALSE(monitor.is_saturated(now));
}

}  // namespace
}  // namespace blockrelay
