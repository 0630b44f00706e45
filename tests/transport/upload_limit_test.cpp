// Capacity probes under TransportConfig::max_upload_rate.
#include <gtest/gtest.h>

#include "tests/transport_support/star_network.h"
#include "transport/sent_packet.h"

namespace blockrelay {
namespace {

/// Checks the bytes of each second after the start, and then the estimate.
void expect_probe_within_limit(StarOptions options, double limit_mbps) {
  SCOPED_TRACE(testing::Message() << "limit_mbps=" << limit_mbps
                                  << " uplink_mbps=" << options.uplink_mbps);
  const double max_rate = testnet::from_mbps(limit_mbps);
  options.sender_config.max_upload_rate = max_rate;
  StarNetwork network(options);
  const auto get_sent_bytes = [&] { return network.get_model().get_node_counters(0).sent_bytes; };
  const double max_train_bytes = std::max(0.2 * max_rate, 8.0 * kMaxWireBytes);
  for (int second = 0; second < 8; ++second) {
    const auto initial_bytes = get_sent_bytes();
    network.advance_time(1s);
    EXPECT_LE(get_sent_bytes() - initial_bytes, max_rate + max_train_bytes);
  }
  const double expected_mbps = std::min(limit_mbps, options.uplink_mbps);
  EXPECT_NEAR(network.get_estimated_mbps(), expected_mbps, 0.1 * expected_mbps);
}

TEST(UploadLimit, AppliesToProbesOfAFastUplinkWithJitter) {
  for (const double limit_mbps : {0.1, 1.0, 20.0}) {
    expect_probe_within_limit({.uplink_mbps = 1'000, .rtts = {2ms, 30ms, 90ms}, .jitter = 5ms},
                              limit_mbps);
  }
}

TEST(UploadLimit, ProbesFindTheLowerOfTheLimitAndTheCapacity) {
  for (const double uplink_mbps : {3, 12, 200}) {
    expect_probe_within_limit({.uplink_mbps = uplink_mbps, .jitter = 5ms}, 20);
    expect_probe_within_limit({.uplink_mbps = uplink_mbps, .queue_capacity = 8ms}, 20);
    for (const bool has_policer : {false, true}) {
      expect_probe_within_limit(
          {.uplink_mbps = uplink_mbps, .burst_bytes = 32e3, .has_policer = has_policer}, 20);
    }
  }
}

}  // namespace
}  // namespace blockrelay
