#include <gtest/gtest.h>

#include "tests/transport_support/star_network.h"

namespace blockrelay {
namespace {

bool is_link_unusable(const TestEndpoint& endpoint, LinkId link_id) {
  return endpoint.transport->get_link_statistics(link_id).is_unusable;
}

TEST(PathMtu, BothEndsReportAPathThatDropsFullSizePacketsInOneDirection) {
  StarNetwork network({.uplink_mbps = 20, .rtts = {40ms, 40ms, 40ms}, .mtu_bytes = 1'200});
  network.send_continuously(network.get_all_links(), 4s);
  EXPECT_TRUE(is_link_unusable(network.get_sender(), 0));
  EXPECT_TRUE(is_link_unusable(network.get_peer(0), 0));
  EXPECT_FALSE(is_link_unusable(network.get_sender(), 1));
  EXPECT_LT(network.get_sender().transport->get_link_statistics(0).sent_bytes, 1'000'000);
}

TEST(PathMtu, IsCheckedBeforeTheFirstBlock) {
  StarNetwork network({.rtts = {40ms}, .mtu_bytes = 1'200});
  network.advance_time(120ms);
  EXPECT_TRUE(network.run_until([&] { return is_link_unusable(network.get_peer(0), 0); }, 4s));
}

TEST(PathMtu, HeavyLossAndOutagesAreNotMistakenForIt) {
  StarNetwork network({.uplink_mbps = 3, .loss_rate = 0.3, .loss_burst_length = 8});
  for (int index = 0; index < 20; ++index) {
    network.send_burst(network.get_all_links(), 200ms);
    const auto partition_id = network.get_model().add_partition(std::array{testnet::NodeIndex{0}});
    network.send_continuously(network.get_all_links(), index * 300ms);
    network.get_model().remove_partition(partition_id);
  }
  for (LinkId link_id = 0; link_id < 10; ++link_id) {
    EXPECT_FALSE(is_link_unusable(network.get_sender(), link_id)) << "link_id=" << link_id;
  }
}

}  // namespace
}  // namespace blockrelay
