// Builds plans from overrides of the default scenario.
#pragma once

#include "testnet/scenario/plan.h"

namespace blockrelay::testnet {

inline Plan create_test_plan(const std::vector<std::string>& overrides) {
  return create_plan(parse_scenario("", "test.toml", overrides));
}

}  // namespace blockrelay::testnet
