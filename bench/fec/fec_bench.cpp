// The erasure code on each kernel. CPU times include all threads.
#include <ctime>

#include "bench/crypto/kernel_workload.h"
#include "fec/codec.h"

namespace blockrelay {
namespace {

/// Returns a sum that the report divides by the iteration count.
double& get_mean_counter(benchmark::State& state, const char* name) {
  state.counters[name].flags = benchmark::Counter::kAvgIterations;
  return state.counters[name].value;
}

void measure_stage(benchmark::State& state, const char* counter_name, auto run_stage) {
  const std::clock_t start = std::clock();
  run_stage();
  get_mean_counter(state, counter_name) += 1e3 * (std::clock() - start) / CLOCKS_PER_SEC;
}

void encode_block(benchmark::State& state) {
  const ScopedSimdLimit limit = select_benchmark_kernel(state);
  std::mt19937_64 random(1);
  const KernelWorkload source(state.range(1), random);
  const PageBuffer symbols(state.range(2) * kSymbolBytes);
  for (auto _ : state) {
    encode_symbols(source.bytes.get_span(), 0, symbols.get_span());
  }
}
BENCHMARK(encode_block)
    ->ArgNames({"simd", "transactions", "symbols"})
    ->ArgsProduct({{0, 1, 2}, {150'000}, {256, 2'048, 4'096}})
    ->ArgsProduct({{1, 2}, {1, 9'400}, {256}})
    ->ArgsProduct({{1, 2}, {600'000}, {8'192}})
    ->MeasureProcessCPUTime()
    ->Unit(benchmark::kMillisecond);

/// A copy of a workload in which random transactions are overwritten with zeros.
struct IncompleteObject {
  IncompleteObject(const KernelWorkload& source, double miss_rate, std::mt19937_64& random)
      : bytes(source.bytes.size()) {
    std::ranges::copy(source.bytes.get_span(), bytes.data());
    for (std::size_t index = 1; index < source.offsets.size(); ++index) {
      if (!std::bernoulli_distribution(miss_rate)(random)) continue;
      const ByteRange range{source.offsets[index - 1], source.offsets[index]};
      std::fill(bytes.data() + range.begin, bytes.data() + range.end, 0);
      erased_ranges.push_back(range);
      missing_bytes += range.end - range.begin;
    }
  }

  PageBuffer bytes;
  std::vector<ByteRange> erased_ranges;
  std::size_t missing_bytes = 0;
};

/// Each iteration draws new misses and receives 13 of the 16 stripes. `ratio` is the bytes received
/// until decoding is possible, divided by the bytes missing.
void decode_block(benchmark::State& state) {
  const ScopedSimdLimit limit = select_benchmark_kernel(state);
  std::mt19937_64 random(1);
  const KernelWorkload source(state.range(1), random);
  Bytes symbols;
  std::unique_ptr<IncompleteObject> object;
  for (auto _ : state) {
    state.PauseTiming();
    object = std::make_unique<IncompleteObject>(source, state.range(2) / 100.0, random);
    const std::size_t required_count =
        count_required_symbols(source.bytes.size(), object->erased_ranges);
    if (const std::size_t byte_count = (2 * required_count + 16) * kSymbolBytes;
        byte_count > symbols.size()) {
      symbols.resize(byte_count);
      encode_symbols(source.bytes.get_span(), 0, symbols);
    }
    state.ResumeTiming();

    std::unique_ptr<Decoder> decoder;
    double received_bytes = 0;
    measure_stage(state, "prepare_ms", [&] {
      decoder = create_decoder(object->bytes.get_span(), object->erased_ranges);
      decoder->prepare_symbols(required_count * 5 / 4);
    });
    measure_stage(state, "add_ms", [&] {
      for (std::size_t index = 0; !decoder->can_recover(); ++index) {
        if (index % 16 % 5 == 4) continue;
        decoder->add_symbol(index, {&symbols.at(index * kSymbolBytes), kSymbolBytes});
        received_bytes += kSymbolBytes;
      }
    });
    measure_stage(state, "recover_ms", [&] { decoder->recover_object(); });

    state.PauseTiming();
    get_mean_counter(state, "ratio") += received_bytes / object->missing_bytes;
    if (!std::ranges::equal(object->bytes.get_span(), source.bytes.get_span())) {
      throw std::logic_error("the decoded object differs from its source");
    }
    state.ResumeTiming();
  }
}
BENCHMARK(decode_block)
    ->ArgNames({"simd", "transactions", "miss_percent"})
    ->ArgsProduct({{0, 1, 2}, {150'000}, {1, 5, 13, 30}})
    ->ArgsProduct({{1, 2}, {9'400, 600'000}, {5}})
    ->ArgsProduct({{1, 2}, {1, 5'000}, {100}})  // 5,000 have the size of a manifest.
    ->MeasureProcessCPUTime()
    ->Unit(benchmark::kMillisecond);

}  // namespace
}  // namespace blockrelay
