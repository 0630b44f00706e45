// Parsing and hashing of a 32 MB block.
#include <benchmark/benchmark.h>

#include "block/body_builder.h"
#include "block/transaction_list.h"
#include "tests/support/blocks.h"
#include "tests/support/body_upload.h"

namespace blockrelay {
namespace {

const Block& get_nominal_block() {
  TestRandom random(1);
  static const BlockPtr block = make_random_block(random, 150'000);
  return *block;
}

void parse_list(benchmark::State& state) {
  const ByteSpan list = get_nominal_block().body.get_list();
  for (auto _ : state) benchmark::DoNotOptimize(parse_transaction_offsets(list));
}

void hash_after_arrival(benchmark::State& state) {
  const Block& block = get_nominal_block();
  for (auto _ : state)
    check_body_matches_header(build_block_body(block.body.get_list()), block.header);
}

void hash_during_arrival(benchmark::State& state) {
  const Block& block = get_nominal_block();
  for (auto _ : state) {
    BlockBodyBuilder builder;
    for (ByteSpan rest = block.body.get_list(); !rest.empty();) {
      const std::size_t byte_count = std::min<std::size_t>(rest.size(), 256 << 10);
      upload_bytes(builder, rest.first(byte_count));
      rest = rest.subspan(byte_count);
    }
    check_body_matches_header(builder.finish(), block.header);
  }
}

BENCHMARK(parse_list)->Unit(benchmark::kMillisecond);
BENCHMARK(hash_after_arrival)->MeasureProcessCPUTime()->Unit(benchmark::kMillisecond);
BENCHMARK(hash_during_arrival)->MeasureProcessCPUTime()->Unit(benchmark::kMillisecond);

}  // namespace
}  // namespace blockrelay
