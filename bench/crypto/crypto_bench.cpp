// The hashing of one block of 150,000 transactions, and the costs of authenticating a symbol.
#include "bench/crypto/kernel_workload.h"
#include "crypto/keyed_hash.h"
#include "crypto/sha256.h"
#include "crypto/signature.h"

namespace blockrelay {
namespace {

constexpr std::size_t kTransactionCount = 150'000;

void hash_transactions(benchmark::State& state) {
  const ScopedSimdLimit limit = select_benchmark_kernel(state);
  const std::size_t batch_size = state.range(1);
  std::mt19937_64 random(1);
  const auto [offsets, bytes] = KernelWorkload(kTransactionCount, random);
  std::vector<ByteSpan> messages;
  for (std::size_t index = 0; index < kTransactionCount; ++index) {
    messages.emplace_back(bytes.data() + offsets[index], bytes.data() + offsets[index + 1]);
  }
  std::vector<Hash> hashes(kTransactionCount);
  for (auto _ : state) {
    for (std::size_t first = 0; first < kTransactionCount; first += batch_size) {
      const std::size_t count = std::min(batch_size, kTransactionCount - first);
      compute_sha256_batch(0, {&messages[first], count}, {&hashes[first], count});
    }
  }
}
BENCHMARK(hash_transactions)
    ->ArgNames({"simd", "batch"})
    ->ArgsProduct({{0, 1, 2}, {256, 4'096}})
    ->Unit(benchmark::kMillisecond);

void hash_pairs(benchmark::State& state) {
  const ScopedSimdLimit limit = select_benchmark_kernel(state);
  std::vector<Hash> nodes(2 * kTransactionCount);
  for (auto _ : state) compute_sha256_pairs(1, nodes, {nodes.data(), kTransactionCount});
}
BENCHMARK(hash_pairs)->ArgName("simd")->DenseRange(0, 2)->Unit(benchmark::kMillisecond);

void hash_pool_ids(benchmark::State& state) {
  const std::vector<Hash> ids(2 * kTransactionCount);
  std::vector<std::uint64_t> values(ids.size());
  for (auto _ : state) KeyedHasher(Hash{1}).hash_ids(ids, values);
}
BENCHMARK(hash_pool_ids)->Unit(benchmark::kMillisecond);

void hash_symbol(benchmark::State& state) {
  const Bytes symbol(1'152);
  for (auto _ : state) benchmark::DoNotOptimize(compute_sha256({symbol}));
}
BENCHMARK(hash_symbol);

void verify_descriptor(benchmark::State& state) {
  const SigningKey key(KeySeed{1});
  const Bytes descriptor(350);
  const Signature signature = key.sign_message("domain", descriptor);
  for (auto _ : state) {
    benchmark::DoNotOptimize(
        verify_signature(key.get_public_key(), "domain", descriptor, signature));
  }
}
BENCHMARK(verify_descriptor)->Unit(benchmark::kMicrosecond);

}  // namespace
}  // namespace blockrelay
