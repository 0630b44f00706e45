#include "transport/downlink_monitor.h"

#include <gtest/gtest.h>

namespace blockrelay {
namespace {

TEST(DownlinkMonitor, ReportsTheDelayBeyondEachLinksMinimumAndJitter) {
  DownlinkMonitor monitor;
  const auto add_packet = [&](LinkId link_id, Duration queue_delay, Duration jitter) {
    // The peers' clocks have different offsets.
    return monitor.add_packet(link_id, {.one_way_delay = link_id * 1h + queue_delay}, jitter);
  };
  for (LinkId link_id = 0; link_id < 2; ++link_id) add_packet(link_id, 0ms, 0ms);
  EXPECT_EQ(add_packet(0, 20ms, /*jitter=*/0ms), 20ms);
  EXPECT_EQ(add_packet(1, 20ms, /*jitter=*/20ms), 0ms);
}

}  // namespace
}  // namespace blockrelay
