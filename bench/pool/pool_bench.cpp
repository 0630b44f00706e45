// Pool operations. The arguments are the pool's transaction count and the batch size.
#include <benchmark/benchmark.h>

#include <numeric>

#include "base/clock.h"
#include "block/body_builder.h"
#include "pool/handle_list.h"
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

/// A pool of two blocks, which loses a random half at each block and gains as many new entries.
class SteadyPool {
 public:
  explicit SteadyPool(const benchmark::State& state) : block_(make_pool_contents(state)) {
    for (std::size_t index = 0; index < block_->body.get_transaction_count(); ++index)
      transactions_.push_back(block_->body.get_transaction(index));
    for (int round = 0; round < 3; ++round) {
      if (round == 2) remove_block();
      prepare_insertion();
      insert_block();
      choose_block();
    }
  }

  /// The pool trusts the IDs, so the same bytes serve as new transactions.
  void prepare_insertion() {
    for (std::size_t index = 0; index < transactions_.size(); ++index) {
      const std::uint64_t prefix = random_();
      std::memcpy(ids_.emplace_back().data(), &prefix, sizeof(prefix));
    }
  }
  void insert_block() {
    constexpr std::size_t kRequestSize = 250;
    for (std::size_t index = 0; index < transactions_.size(); index += kRequestSize) {
      pool_.add_hashed_transactions(std::span(transactions_).subspan(index, kRequestSize),
                                    get_block_ids().subspan(index, kRequestSize));
    }
  }
  void choose_block() { std::ranges::shuffle(ids_, random_); }
  void remove_block() {
    BLOCKRELAY_CHECK(pool_.remove_transactions(get_block_ids()) == transactions_.size());
    ids_.resize(ids_.size() - transactions_.size());
  }

 private:
  std::span<const Hash> get_block_ids() const { return std::span(ids_).last(transactions_.size()); }

  TestRandom random_{2};
  BlockPtr block_;
  std::vector<ByteSpan> transactions_;
  std::vector<Hash> ids_;
  TransactionPool pool_{kDefaultPoolBytes};
};

/// Reports the time of each step as a counter.
void replace_block(benchmark::State& state) {
  SteadyPool pool(state);
  const auto measure_step = [&](const std::string& name, void (SteadyPool::*run_step)()) {
    const auto start_time = std::chrono::steady_clock::now();
    (pool.*run_step)();
    state.counters[name + "_ms"].flags = benchmark::Counter::kAvgIterations;
    state.counters[name + "_ms"].value +=
        to_milliseconds(std::chrono::steady_clock::now() - start_time);
  };
  for (auto _ : state) {
    measure_step("removal", &SteadyPool::remove_block);
    pool.prepare_insertion();
    measure_step("insertion", &SteadyPool::insert_block);
    pool.choose_block();
  }
}

/// A pool with handles, and a block of a random half of its transactions.
struct HandleWorkload {
  explicit HandleWorkload(std::size_t transaction_count) : handles(2 * transaction_count) {
    TestRandom random(1);
    const std::vector<Bytes> transactions = make_random_transactions(random, handles.size());
    std::iota(handles.begin(), handles.end(), 1);
    pool.add_transactions(std::vector<ByteSpan>(transactions.begin(), transactions.end()), handles);
    std::ranges::shuffle(handles, random);
    handles.resize(transaction_count);
    body = resolve_handle_list(pool, handles, {});
  }

  TransactionPool pool{2 * kDefaultPoolBytes};
  std::vector<PoolHandle> handles;
  BlockBody body;
};

void build_body_from_list(benchmark::State& state) {
  const HandleWorkload workload(state.range(0));
  for (auto _ : state) benchmark::DoNotOptimize(build_block_body(workload.body.get_list()));
}

void build_body_from_handles(benchmark::State& state) {
  const HandleWorkload workload(state.range(0));
  for (auto _ : state)
    benchmark::DoNotOptimize(resolve_handle_list(workload.pool, workload.handles, {}));
}

void find_block_handles(benchmark::State& state) {
  const HandleWorkload workload(state.range(0));
  std::vector<PoolHandle> handles(workload.handles.size());
  for (auto _ : state) workload.pool.find_handles(workload.body.transaction_ids, handles);
  if (handles != workload.handles) state.SkipWithError("the handles are wrong");
}

/// Blocks of 1, 32 and 320 MB.
void set_block_sizes(benchmark::internal::Benchmark* benchmark) {
  for (const int count : {4'700, 150'000, 1'500'000}) benchmark->Arg(count);
  benchmark->Iterations(10)->MeasureProcessCPUTime()->UseRealTime()->Unit(benchmark::kMillisecond);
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
BENCHMARK(replace_block)
    ->Arg(150'000)
    ->Arg(1'500'000)
    ->Iterations(4)
    ->Unit(benchmark::kMillisecond);
BENCHMARK(build_body_from_list)->Apply(set_block_sizes);
BENCHMARK(build_body_from_handles)->Apply(set_block_sizes);
BENCHMARK(find_block_handles)->Apply(set_block_sizes);
BENCHMARK(take_snapshot)->Arg(200'000)->Arg(2'000'000)->Iterations(1'000);

}  // namespace
}  // namespace blockrelay
