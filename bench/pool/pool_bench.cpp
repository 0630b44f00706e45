// Pool operations. The arguments are the pool's transaction count and the batch size.
#include <benchmark/benchmark.h>

#include "pool/transaction_pool.h"
#include "tests/support/blocks.h"

namespace blockrelay {
namespace {

constexpr std::size_t kDefaultPoolBytes = 1 << 30;

BlockPtr make_pool_contents(const benchmark::State& state) {
  TestRandom random(1);
  return make_random_block(random, state.range(0));
}

void run_insertions(benchmark::State& state, std::size_t max_bytes) {
  const BlockPtr block = make_pool_contents(state);
  const BlockBody& body = block->body;
  for (auto _ : state) {
    TransactionPool pool(max_bytes);
    std::int64_t added_count = 0;
    for (std::int64_t index = 0; index < state.range(0); index += state.range(1)) {
      const ByteSpan batch =
          body.get_list().first(body.offsets[index + state.range(1)]).subspan(body.offsets[index]);
      added_count += pool.add_transactions(batch).added_count;
    }
    if (added_count != state.range(0)) state.SkipWithError("added_count is wrong");
  }
  state.SetItemsProcessed(state.iterations() * state.range(0));
}

void insert_transactions(benchmark::State& state) { run_insertions(state, kDefaultPoolBytes); }
void insert_with_eviction(benchmark::State& state) { run_insertions(state, 64 << 20); }

void remove_in_random_order(benchmark::State& state) {
  const BlockPtr block = make_pool_contents(state);
  auto ids = block->body.transaction_ids;
  std::shuffle(ids.begin(), ids.end(), TestRandom(2));
  TransactionPool pool(kDefaultPoolBytes);
  for (auto _ : state) {
    state.PauseTiming();
    pool.add_transactions(block->body.get_list());
    state.ResumeTiming();
    for (std::size_t index = 0; index < ids.size(); index += state.range(1)) {
      pool.remove_transactions(std::span(ids).subspan(index, state.range(1)));
    }
    if (pool.get_allocated_bytes() != 0) state.SkipWithError("the pool is not empty");
  }
  state.SetItemsProcessed(state.iterations() * state.range(0));
}

void take_snapshot(benchmark::State& state) {
  TransactionPool pool(kDefaultPoolBytes);
  pool.add_transactions(make_pool_contents(state)->body.get_list());
  for (auto _ : state) benchmark::DoNotOptimize(pool.get_snapshot());
  state.counters["segment_count"] = pool.get_snapshot().size();
  state.counters["used_bytes"] = pool.get_used_bytes();
  state.counters["allocated_bytes"] = pool.get_allocated_bytes();
}

BENCHMARK(insert_transactions)
    ->ArgsProduct({{200'000, 2'000'000}, {1, 1'000}})
    ->Unit(benchmark::kMillisecond);
BENCHMARK(insert_with_eviction)->Args({1'500'000, 1'000})->Unit(benchmark::kMillisecond);
BENCHMARK(remove_in_random_order)
    ->ArgsProduct({{200'000, 2'000'000}, {1, 100'000}})
    ->Unit(benchmark::kMillisecond);
BENCHMARK(take_snapshot)->Arg(200'000)->Arg(2'000'000)->Iterations(1'000);

}  // namespace
}  // namespace blockrelay
