// The stages of encoding and reconstructing a block of 32 MB and 150,000 transactions, or of
// size_factor times that.
#include <benchmark/benchmark.h>

#include <ctime>

#include "block/body_builder.h"
#include "compact/block_encoder.h"
#include "compact/segment_group.h"
#include "tests/compact/harness/assembly_harness.h"

namespace blockrelay {
namespace {

constexpr std::size_t kTransactionCount = 150'000;

std::vector<Bytes> make_lognormal_transactions(std::uint64_t seed, std::size_t size_factor = 1) {
  TestRandom random(seed);
  std::lognormal_distribution draw_size(std::log(213.5) - 0.6 * 0.6 / 2, 0.6);
  std::vector<Bytes> transactions(size_factor * kTransactionCount);
  for (Bytes& transaction : transactions)
    transaction = make_random_bytes(random, draw_size(random));
  return transactions;
}

const BlockPtr& get_nominal_block() {
  static const BlockPtr block = make_test_block(make_lognormal_transactions(1));
  return block;
}

/// Sets counters to the lowest wall time, and CPU time over all threads, that run_stage has taken
/// so far.
void measure_stage(benchmark::State& state, const std::string& name,
                   const std::function<void()>& run_stage) {
  const std::clock_t start_time = std::clock();
  const auto wall_start_time = std::chrono::steady_clock::now();
  run_stage();
  for (const auto& [suffix, milliseconds] :
       {std::pair("_ms", 1e3 * (std::clock() - start_time) / CLOCKS_PER_SEC),
        std::pair("_wall_ms",
                  to_milliseconds(std::chrono::steady_clock::now() - wall_start_time))}) {
    double& lowest = state.counters.try_emplace(name + suffix, milliseconds).first->second.value;
    lowest = std::min(lowest, milliseconds);
  }
}

/// Measures the jobs that symbols cause. Like a stream, it omits every fourth index.
void measure_symbols(benchmark::State& state, const std::string& name, AssemblyHarness& harness,
                     const BlockEncoder& encoder, StreamObject object, std::size_t begin,
                     std::size_t end) {
  const auto symbols = std::make_shared<Bytes>(end * 4 / 3 * kSymbolBytes);
  encoder.encode_object(object, 0, *symbols);
  measure_stage(state, name, [&] {
    for (std::size_t position = begin; position < end; ++position) {
      const std::size_t index = position * 4 / 3;
      harness.assembly->add_symbol(
          harness.now, object, index,
          {symbols, ByteSpan(*symbols).subspan(index * kSymbolBytes, kSymbolBytes)});
    }
    harness.run_jobs(/*max_job_count=*/object == StreamObject::kManifest ? 1 : SIZE_MAX);
  });
}

void measure_encoder_construction(benchmark::State& state) {
  const BlockPtr& block = get_nominal_block();
  for (auto _ : state) {
    measure_stage(state, "construct", [&] {
      state.counters["manifest_bytes"] = BlockEncoder(block).get_layout().manifest_bytes;
    });
  }
}
BENCHMARK(measure_encoder_construction)->Iterations(20)->Unit(benchmark::kMillisecond);

void measure_short_id_width(benchmark::State& state) {
  const Block& block = *get_nominal_block();
  unsigned bit_count = 0;
  for (auto _ : state) bit_count = choose_short_id_bits(block.body);
  state.counters["short_id_bits"] = bit_count;
  state.counters["manifest_bytes"] = serialize_manifest(block, bit_count).size();
}
BENCHMARK(measure_short_id_width)->Iterations(20)->Unit(benchmark::kMillisecond);

void measure_stream_stages(benchmark::State& state) {
  TestRandom random(1);
  const std::size_t size_factor = state.range(2);
  const BlockPtr block = make_test_block(make_lognormal_transactions(1, size_factor));
  PoolSnapshot pool = make_partial_pool(random, *block, state.range(0) / 100.0,
                                        make_lognormal_transactions(2, size_factor));
  for (int seed = 3; seed < 2 + state.range(1); ++seed) {
    std::ranges::copy(make_partial_pool(random, *block, 1, make_lognormal_transactions(seed)),
                      std::back_inserter(pool));
  }
  const BlockEncoder encoder(block, ReceiverProfile{count_entries(pool)});
  for (auto _ : state) {
    AssemblyHarness harness(block, pool);
    harness.assembly->start_stream(harness.now, encoder.get_layout());
    measure_symbols(state, "match", harness, encoder, StreamObject::kManifest, 0,
                    get_row_count(encoder.get_layout().manifest_bytes));
    if (std::size_t count = harness.assembly->get_symbol_demand().required_body_count) {
      const std::size_t last_count = 192 * size_factor;
      count += 64 * size_factor;  // The demand can rise.
      measure_stage(state, "prepare", [&] { harness.run_jobs(); });
      measure_symbols(state, "add_symbols", harness, encoder, StreamObject::kBody, 0,
                      count - last_count);
      measure_symbols(state, "after_last_symbol", harness, encoder, StreamObject::kBody,
                      count - last_count, count);
    }
    if (!harness.has_source_block()) state.SkipWithError("the reconstructed block is wrong");
    measure_stage(state, "release", [&] {
      harness.assembly.reset();
      harness.run_jobs();
    });
  }
}
BENCHMARK(measure_stream_stages)
    ->ArgNames({"miss_percent", "unrelated_factor", "size_factor"})
    ->ArgsProduct({{0, 5, 30}, {1}, {1}})
    ->Args({5, 10, 1})
    ->Args({5, 1, 10})
    ->Iterations(7)
    ->Unit(benchmark::kMillisecond);

/// One segment with its encoded symbols.
struct EncodedSegment {
  EncodedSegment(ListSegment segment, std::size_t pool_count)
      : position(segment.position), first_index(segment.first_index) {
    Header header{.chain_id = kSegmentChainId, .parent_id = compute_sha256({})};
    set_header_commitment(header, segment.body);
    block = std::make_shared<Block>(
        Block{sign_header(header, make_test_key()), std::move(segment.body)});
    const BlockEncoder encoder(block, ReceiverProfile{pool_count});
    layout = encoder.get_layout();
    manifest->resize(get_row_count(layout.manifest_bytes) * kSymbolBytes);
    body->resize(get_row_count(header.get_list_bytes()) / 8 * kSymbolBytes);
    encoder.encode_object(StreamObject::kManifest, 0, *manifest);
    encoder.encode_object(StreamObject::kBody, 0, *body);
  }

  SegmentPosition position;
  std::size_t first_index;
  BlockPtr block;
  StreamLayout layout;
  std::shared_ptr<Bytes> manifest = std::make_shared<Bytes>(), body = std::make_shared<Bytes>();
};

/// A receiver's jobs for the segments of 320 MB with 5% misses.
void measure_segments(benchmark::State& state) {
  constexpr std::size_t kSizeFactor = 10;
  TestRandom random(1);
  Block list{{},
             build_block_body(make_transaction_list(make_lognormal_transactions(1, kSizeFactor)))};
  set_header_commitment(list.header, list.body);
  const PoolSnapshot pool =
      make_partial_pool(random, list, 0.05, make_lognormal_transactions(2, kSizeFactor));
  std::vector<EncodedSegment> segments;
  SegmentCutter(
      [&](ListSegment segment) { segments.emplace_back(std::move(segment), count_entries(pool)); },
      list.header.get_list_bytes())
      .cut_segments(list.body, list.body.offsets, [](std::size_t) {});
  for (auto _ : state) {
    const auto group = std::make_shared<SegmentGroup>(list.header.get_list_bytes());
    std::deque<AssemblyHarness> harnesses;
    measure_stage(state, "total", [&] {
      for (const EncodedSegment& segment : segments) {
        AssemblyHarness& harness = harnesses.emplace_back(
            segment.block, pool,
            SegmentContext{group, segment.position.list_offset, segment.first_index});
        harness.assembly->start_stream(harness.now, segment.layout);
        for (const auto& [object, symbols] : {std::pair(StreamObject::kManifest, segment.manifest),
                                              std::pair(StreamObject::kBody, segment.body)}) {
          for (std::size_t index = 0; index < symbols->size() / kSymbolBytes; ++index) {
            harness.assembly->add_symbol(
                harness.now, object, index,
                {symbols, ByteSpan(*symbols).subspan(index * kSymbolBytes, kSymbolBytes)});
            harness.run_jobs();
          }
        }
        harness.assembly.reset();
        harness.run_jobs();
      }
    });
    state.PauseTiming();
    if (!std::ranges::all_of(harnesses, &AssemblyHarness::has_source_block))
      state.SkipWithError("a reconstructed segment is wrong");
    state.ResumeTiming();
  }
}
BENCHMARK(measure_segments)->Iterations(7)->Unit(benchmark::kMillisecond);

/// The manifest has the short ID of a pool entry that differs from the block's transaction.
void measure_false_match(benchmark::State& state) {
  TestRandom random(1);
  std::vector<Bytes> transactions = make_lognormal_transactions(1, state.range(0));
  const BlockPtr block = make_test_block(transactions);
  Bytes& decoy = transactions[transactions.size() / 2];
  decoy = make_random_bytes(random, decoy.size());
  const Bytes manifest = forge_manifest(*block, transactions);
  const PoolSnapshot pool = make_partial_pool(random, *block, 0.05, {&decoy, 1});
  for (auto _ : state) {
    AssemblyHarness harness(block, pool);
    harness.send_manifest(manifest);
    const std::size_t margin = 128 * state.range(0);  // The demand is only an estimate.
    harness.send_body_symbols(harness.assembly->get_symbol_demand().required_body_count - margin);
    harness.queue_body_symbols(4 * margin);
    measure_stage(state, "after_last_symbol", [&] { harness.run_jobs(); });
    if (!harness.has_source_block()) state.SkipWithError("the reconstructed block is wrong");
  }
}
BENCHMARK(measure_false_match)
    ->ArgName("size_factor")
    ->Arg(1)
    ->Arg(10)
    ->Iterations(5)
    ->Unit(benchmark::kMillisecond);

/// A node that lacks CPU time has enough body symbols before its match ends.
void measure_late_match(benchmark::State& state) {
  TestRandom random(1);
  const BlockPtr& block = get_nominal_block();
  const BlockEncoder encoder(block);
  const PoolSnapshot pool = make_partial_pool(random, *block, 0.05, make_lognormal_transactions(2));
  for (auto _ : state) {
    AssemblyHarness harness(block, pool);
    harness.assembly->start_stream(harness.now, encoder.get_layout());
    measure_symbols(state, "queue", harness, encoder, StreamObject::kBody, 0, 2'000);
    measure_symbols(state, "match", harness, encoder, StreamObject::kManifest, 0,
                    get_row_count(encoder.get_layout().manifest_bytes));
    measure_stage(state, "decode", [&] { harness.run_jobs(); });
    if (!harness.has_source_block()) state.SkipWithError("the reconstructed block is wrong");
  }
}
BENCHMARK(measure_late_match)->Iterations(7)->Unit(benchmark::kMillisecond);

void measure_fetch_verification(benchmark::State& state) {
  const BlockPtr& block = get_nominal_block();
  for (auto _ : state) {
    AssemblyHarness harness(block, {});
    measure_stage(state, "verify", [&] { harness.fetch_remainder(); });
    if (!harness.has_source_block()) state.SkipWithError("the reconstructed block is wrong");
  }
}
BENCHMARK(measure_fetch_verification)->Iterations(5)->Unit(benchmark::kMillisecond);

}  // namespace
}  // namespace blockrelay
