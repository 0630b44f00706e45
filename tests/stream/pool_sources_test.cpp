#include "stream/pool_sources.h"

#include "tests/stream/policy_fixture.h"

namespace blockrelay {
namespace {

struct PoolSources : PolicyFixture {
  PoolSources() : PolicyFixture(/*link_count=*/5) {}

  LinkSet find_sources(const SymbolDemand& symbol_demand) {
    DemandTracker demand(state, std::nullopt);
    demand.set_demand(symbol_demand);
    return find_pool_sources(state, demand);
  }
};

TEST_F(PoolSources, ExcludeTheProducerAndEmptyPools) {
  get_link(0).peer_status.is_producer = true;
  get_link(1).peer_status.required_body_symbol_count = state.geometry.row_counts.body;
  EXPECT_EQ(find_sources({.sampled_miss_fraction = 1}), LinkSet().set(2).set(3).set(4));
}

TEST_F(PoolSources, ServeOnlyANeedFarAboveThePeersMedian) {
  get_link(0).peer_status.required_body_symbol_count = 0;
  EXPECT_TRUE(find_sources({SymbolDemand::Phase::kAwaitingBody, 3'000}).none());
  EXPECT_TRUE(find_sources({SymbolDemand::Phase::kAwaitingBody, 4'000}).any());
}

TEST_F(PoolSources, WaitForTheMatchIfThePoolOrACompetitorCanSupplyPartOfTheBlock) {
  EXPECT_TRUE(find_sources({.sampled_miss_fraction = 0.6}).none());
  state.precedence.has_preceding_competitor = true;
  EXPECT_TRUE(find_sources({.sampled_miss_fraction = 1}).none());
}

}  // namespace
}  // namespace blockrelay
