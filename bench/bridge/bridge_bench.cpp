// The bridge's work for one compact block, without I/O. The argument is the transaction count.
#include <benchmark/benchmark.h>

#include <algorithm>
#include <random>

#include "bridge/compact_block.h"

namespace blockrelay {
namespace {

/// Each transaction has 214 bytes.
NativePool make_pool(std::size_t count) {
  NativePool pool;
  for (PoolHandle handle = 1; handle <= count; ++handle) {
    Bytes bytes = parse_hex(
        "transaction", "0200000001" + std::string(72, '1') + "9a" + std::string(316, '2') + "01");
    WireWriter(bytes).write_integer(handle);
    bytes.resize(bytes.size() + 5);
    pool[handle] = parse_native_transaction(bytes, handle);
  }
  return pool;
}

NativeBlock make_shuffled_block(const NativePool& pool) {
  NativeBlock block{Bytes(kNativeHeaderBytes)};
  for (const auto& [handle, transaction] : pool) block.transactions.push_back(transaction);
  std::ranges::shuffle(block.transactions, std::mt19937(1));
  return block;
}

void convert_compact_block_to_handles(benchmark::State& state) {
  const NativePool pool = make_pool(state.range(0));
  const Bytes message = build_compact_block(make_shuffled_block(pool), 1);
  for (auto _ : state) {
    AnnouncedBlock announced(message);
    announced.match_pool(pool);
    if (announced.build_request()) return state.SkipWithError("short IDs collide");
    // The Merkle root is computed in full before it is found to differ from the header's.
    benchmark::DoNotOptimize(announced.get_block().find_commitment_defect());
    benchmark::DoNotOptimize(announced.get_block().build_handle_list());
  }
}
BENCHMARK(convert_compact_block_to_handles)->Arg(150'000)->Unit(benchmark::kMillisecond);

void convert_handles_to_compact_block(benchmark::State& state) {
  const NativePool pool = make_pool(state.range(0));
  std::vector<PoolHandle> handles;
  for (const TransactionPtr& transaction : make_shuffled_block(pool).transactions)
    handles.push_back(transaction->handle);
  for (auto _ : state) {
    const NativeBlock block{Bytes(kNativeHeaderBytes), find_native_transactions(pool, handles)};
    benchmark::DoNotOptimize(build_compact_block(block, 1));
  }
}
BENCHMARK(convert_handles_to_compact_block)->Arg(150'000)->Unit(benchmark::kMillisecond);

}  // namespace
}  // namespace blockrelay
