// The work that a draft leaves for after the publish call. The arguments are the transaction count,
// and whether the block reorders its draft.
#include <benchmark/benchmark.h>

#include <algorithm>

#include "draft/delta.h"
#include "tests/support/blocks.h"

namespace blockrelay {
namespace {

/// The draft has 119 of 120 equal parts, as with one part per 0.5 s.
struct DraftWorkload {
  explicit DraftWorkload(const benchmark::State& state) {
    TestRandom random(1);
    std::vector<Bytes> transactions = make_random_transactions(random, state.range(0));
    const std::size_t part_size = transactions.size() / 120;
    for (std::size_t index = 0; index < 119; ++index) {
      draft.append_body(share_body(
          make_test_block(std::span(transactions).subspan(index * part_size, part_size))));
    }
    if (state.range(1) != 0) std::ranges::shuffle(transactions, random);
    block = make_test_block(transactions);
  }

  BodyPtr encode_block() const {
    return std::make_shared<BlockBody>(
        encode_delta(block, {{DraftId{}, draft.get_transaction_count()}}, draft).value());
  }

  TransactionSequence draft;
  BlockPtr block;
};

void measure_encode_delta(benchmark::State& state) {
  const DraftWorkload workload(state);
  while (state.KeepRunning())
    state.counters["delta_bytes"] = workload.encode_block()->offsets.back();
}

void measure_decode_delta(benchmark::State& state) {
  const DraftWorkload workload(state);
  const BodyPtr delta = workload.encode_block();
  while (state.KeepRunning()) benchmark::DoNotOptimize(decode_delta(delta, workload.draft));
}

void measure_decode_prepared_delta(benchmark::State& state) {
  DraftWorkload workload(state);
  const BodyPtr delta = workload.encode_block();
  BlockPtr block;
  while (state.KeepRunning()) {
    state.PauseTiming();
    block.reset();
    const auto prepared = std::make_shared<PreparedBody>();
    prepared->extend_body(workload.draft);
    workload.draft.set_prepared_body(prepared, workload.draft.get_transaction_count());
    state.ResumeTiming();
    block = decode_delta(delta, workload.draft);
  }
}

void add_draft_arguments(benchmark::internal::Benchmark* definition) {
  definition->ArgsProduct({{150'000, 2'060'000}, {0, 1}})->Iterations(10);
  definition->UseRealTime()->MeasureProcessCPUTime()->Unit(benchmark::kMillisecond);
}

BENCHMARK(measure_encode_delta)->Apply(add_draft_arguments);
BENCHMARK(measure_decode_delta)->Apply(add_draft_arguments);
BENCHMARK(measure_decode_prepared_delta)->Apply(add_draft_arguments);

}  // namespace
}  // namespace blockrelay
