// The engine's share of start-up, which grows with the number of stored blocks.
#include <benchmark/benchmark.h>

#include "engine/held_log.h"

namespace blockrelay {
namespace {

void load_index_and_held_log(benchmark::State& state) {
  const auto block_count = static_cast<std::uint64_t>(state.range(0));
  StoredState stored_state;
  BlockId parent_id{};
  for (std::uint64_t height = 1; height <= block_count; ++height) {
    const BlockId block_id = compute_sha256({parent_id});
    stored_state.blocks.push_back({block_id, parent_id, height, BlockState::kDelivered, height});
    parent_id = block_id;
  }
  for (auto _ : state) {
    benchmark::DoNotOptimize(BlockIndex({}, stored_state).get_held_count());
    benchmark::DoNotOptimize(HeldLog(stored_state).get_end());
  }
}
BENCHMARK(load_index_and_held_log)->Arg(100'000)->Arg(1'000'000)->Unit(benchmark::kMillisecond);

}  // namespace
}  // namespace blockrelay
