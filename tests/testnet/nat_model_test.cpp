#include "testnet/network/nat_model.h"

#include <gtest/gtest.h>

namespace blockrelay::testnet {
namespace {

/// Node 0 has the NAT, and the nodes 1 and 2 are public.
NatModel create_nat_model(NatKind kind) { return NatModel({{kind}, {}, {}}, /*seed=*/1); }

constexpr TimePoint kNatTestTime{1h};

TEST(NatModel, AConeAdmitsOnlyRecentDestinations) {
  NatModel nats = create_nat_model(NatKind::kCone);
  EXPECT_FALSE(nats.admit_packet(kNatTestTime, {1}, {0}));
  EXPECT_EQ(nats.translate_packet(kNatTestTime, 0, {1}), 0);
  EXPECT_TRUE(nats.admit_packet(kNatTestTime + 29s, {1}, {0}));
  EXPECT_FALSE(nats.admit_packet(kNatTestTime, {1, 7}, {0}));
  EXPECT_FALSE(nats.admit_packet(kNatTestTime, {2}, {0}));
  EXPECT_FALSE(nats.admit_packet(kNatTestTime + 30s, {1}, {0}));
  nats.rebind_node(0);
  EXPECT_FALSE(nats.admit_packet(kNatTestTime, {1}, {0}));
  EXPECT_NE(nats.translate_packet(kNatTestTime, 0, {1}), 0);
}

TEST(NatModel, ASymmetricNatHasAPortForEachDestination) {
  NatModel nats = create_nat_model(NatKind::kSymmetric);
  const std::uint16_t port = nats.translate_packet(kNatTestTime, 0, {1}).value();
  EXPECT_EQ(nats.translate_packet(kNatTestTime, 0, {1}), port);
  EXPECT_NE(nats.translate_packet(kNatTestTime, 0, {2}), port);
  EXPECT_TRUE(nats.admit_packet(kNatTestTime, {1}, {0, port}));
  EXPECT_FALSE(nats.admit_packet(kNatTestTime, {2}, {0, port}));
}

TEST(NatModel, AnUnfilteredConeKeepsItsPortOnlyIfItsNodeSendsFirst) {
  NatModel nats = create_nat_model(NatKind::kUnfilteredCone);
  EXPECT_FALSE(nats.admit_packet(kNatTestTime, {1}, {0}));
  EXPECT_EQ(nats.translate_packet(kNatTestTime, 0, {2}, /*ttl=*/2), std::nullopt);
  const auto changed_port = nats.translate_packet(kNatTestTime, 0, {1});
  EXPECT_NE(changed_port, 0);
  EXPECT_EQ(nats.translate_packet(kNatTestTime, 0, {1, 7}), changed_port);
  EXPECT_TRUE(nats.admit_packet(kNatTestTime, {2}, {0}));
}

TEST(NatModel, ANodeWithoutUdpCanOnlyOpenTcpConnectionsToPublicNodes) {
  NatModel nats({{NatKind::kUdpBlocked}, {}, {NatKind::kCone}}, /*seed=*/1);
  const auto make_tcp_port = [](NodeIndex node) { return NodePort{node, 0, /*is_tcp=*/true}; };
  EXPECT_EQ(nats.translate_packet(kNatTestTime, 0, {1}), std::nullopt);
  EXPECT_FALSE(nats.admit_packet(kNatTestTime, make_tcp_port(1), {0}));
  for (const NodeIndex node : {1, 2})
    EXPECT_EQ(nats.translate_packet(kNatTestTime, 0, make_tcp_port(node)), 0);
  EXPECT_TRUE(nats.admit_packet(kNatTestTime, make_tcp_port(1), {0}));
  EXPECT_FALSE(nats.admit_packet(kNatTestTime, {1}, {0}));
  EXPECT_FALSE(nats.admit_packet(kNatTestTime, make_tcp_port(2), {0}));
}

}  // namespace
}  // namespace blockrelay::testnet
