#include <gmock/gmock.h>

#include <fstream>

#include "base/input_error.h"
#include "tests/support/temporary_directory.h"
#include "tests/testnet/test_plan.h"

namespace blockrelay::testnet {
namespace {

Topology load_test_links(const std::string& text) {
  const TemporaryDirectory directory;
  const std::string path = directory.get_path() + "/links";
  std::ofstream(path) << text;
  return create_test_plan({"network.node_count=3", "network.links_file=" + path}).topology;
}

TEST(LinksFile, ReplacesTheGraphAndItsDelays) {
  const Topology topology =
      load_test_links("\xef\xbb\xbf# A line\r\n2 1 40\r\n\r\n0\t1 100.5 # Far\n1 2 40");
  EXPECT_EQ(topology.peers, (PeerGraph{{1}, {0, 2}, {1}}));
  EXPECT_NEAR(to_milliseconds(compute_shortest_delays(topology, 2)[0]), 70.25, 0.001);
}

TEST(LinksFile, ErrorsNameTheLineAndTheValue) {
  for (const auto& [line, expected_text] : {std::pair{"1 3 40", "links:2: peer=3"},
                                            {"1 2", "links:2: \"1 2\""},
                                            {"1 2 40 5", "is not `node peer rtt_ms`"},
                                            {"1 1 40", "its own peer"},
                                            {"1 2 5", "rtt_ms=5 is outside"},
                                            {"1 0 50", "another rtt_ms"},
                                            {"", "no links connect node=2"}}) {
    const std::string text = std::string("0 1 40\n") + line;
    EXPECT_THAT([&] { load_test_links(text); },
                testing::ThrowsMessage<InputError>(testing::HasSubstr(expected_text)));
  }
}

TEST(PortMapping, MakesItsShareOfTheNatsReachable) {
  const Plan plan =
      create_test_plan({"network.node_count=1000", "network.topology=discovery",
                        "network.unreachable_percent=90", "network.port_mapping_percent=25"});
  EXPECT_NEAR(std::ranges::count(plan.topology.network.nats, NatKind::kPublic, &NatSettings::kind),
              325, 50);
}

}  // namespace
}  // namespace blockrelay::testnet
