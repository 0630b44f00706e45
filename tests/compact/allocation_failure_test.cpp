#include <gtest/gtest.h>

#include "compact/reconstructor.h"
#include "tests/compact/harness/assembly_harness.h"

namespace blockrelay {
namespace {

struct OutOfMemoryReconstructor final : Reconstructor {
  StepResult run_step(StepInput) override { throw std::bad_alloc(); }
};

TEST(AllocationFailure, EndsTheAssemblyWithOneUpdate) {
  TestRandom random(1);
  const BlockPtr block = make_random_block(random, 1'000);
  AssemblyHarness harness(block, {});
  std::vector<AssemblyUpdate> updates;
  harness.assembly = create_custom_assembly(
      *block,
      {&harness, [] { return PoolSnapshot(); },
       [&](TimePoint, const AssemblyUpdate& update) { updates.push_back(update); }},
      [](const SignedHeader&) { return std::make_unique<OutOfMemoryReconstructor>(); });
  harness.fetch_remainder();
  ASSERT_EQ(updates.size(), 1);
  EXPECT_TRUE(updates[0].is_out_of_memory);
  EXPECT_EQ(updates[0].invalid_reason, "");
  EXPECT_EQ(harness.assembly->get_symbol_demand().phase, SymbolDemand::Phase::kFailed);
}

}  // namespace
}  // namespace blockrelay
