// The pool log on the file system of TMPDIR. Each argument is a block's transaction count.
#include <benchmark/benchmark.h>

#include "tests/storage/store_helpers.h"
#include "tests/support/temporary_directory.h"

namespace blockrelay {
namespace {

/// The pool has 95% of the block and as many other transactions, in a random order.
struct LoggedBlock {
  explicit LoggedBlock(std::size_t transaction_count) : block(make_chain(1, transaction_count)[0]) {
    TestRandom random(2);
    const std::vector<Bytes> unrelated = make_random_transactions(random, transaction_count);
    std::vector<ByteSpan> transactions(unrelated.begin(), unrelated.end());
    for (std::size_t index = 0; index < transaction_count; ++index) {
      if (index % 20 != 0) transactions.push_back(block->body.get_transaction(index));
    }
    std::ranges::shuffle(transactions, random);
    open_store();
    pool->add_transactions(transactions, {});
  }

  void open_store() {
    store.reset();
    DiskStoreOptions options = make_store_options(directory.get_path());
    options.pool = &pool.emplace(std::size_t{2} << 30);
    log = store.emplace(options).get_pool_log();
  }

  void log_pool() const {
    while (log->estimate_unlogged_bytes() > 0) log->append_transactions(4 << 20);
  }

  std::shared_ptr<ReferenceWrite> find_references() const {
    const auto write = log->begin_reference_write();
    write->find_references({block, &block->body}, 0);
    return write;
  }

  const BlockPtr block;
  const TemporaryDirectory directory;
  std::optional<TransactionPool> pool;
  std::optional<DiskBlockStore> store;
  PoolLog* log = nullptr;
};

void append_pool_to_log(benchmark::State& state) {
  const LoggedBlock node(state.range(0));
  for (auto _ : state) {
    node.log->remove_unused_files(/*keeps_log=*/false);
    node.log_pool();
  }
  state.SetItemsProcessed(state.iterations() * node.pool->get_transaction_count());
}

void find_log_references(benchmark::State& state) {
  const LoggedBlock node(state.range(0));
  node.log_pool();
  for (auto _ : state) node.find_references();
  state.SetItemsProcessed(state.iterations() * state.range(0));
}

/// Times the work after the verification of a block that is streamed whole.
void finish_reference_file(benchmark::State& state) {
  const LoggedBlock node(state.range(0));
  node.log_pool();
  for (auto _ : state) {
    state.PauseTiming();
    const auto write = node.find_references();
    write->write_references(/*has_bytes=*/false);
    state.ResumeTiming();
    write->finish_file(node.block);
  }
}

/// The log is in the page cache after the first iteration, as in the next benchmark.
void start_with_reference_file(benchmark::State& state) {
  LoggedBlock node(state.range(0));
  node.log_pool();
  node.find_references()->finish_file(node.block);
  for (auto _ : state) {
    node.open_store();
    if (node.log->get_status().deferred_count != 1) state.SkipWithError("the block is lost");
  }
}

void restore_pool_from_log(benchmark::State& state) {
  LoggedBlock node(state.range(0));
  node.log_pool();
  for (auto _ : state) {
    node.open_store();
    while (node.log->get_status().restorable_bytes > 0) node.log->restore_transactions();
  }
  state.SetItemsProcessed(state.iterations() * node.pool->get_transaction_count());
}

void set_logged_block_sizes(benchmark::internal::Benchmark* benchmark) {
  benchmark->Arg(150'000)->Arg(1'500'000)->Iterations(3);
  benchmark->MeasureProcessCPUTime()->Unit(benchmark::kMillisecond);
}

BENCHMARK(append_pool_to_log)->Apply(set_logged_block_sizes);
BENCHMARK(find_log_references)->Apply(set_logged_block_sizes);
BENCHMARK(finish_reference_file)->Apply(set_logged_block_sizes);
BENCHMARK(start_with_reference_file)->Apply(set_logged_block_sizes);
BENCHMARK(restore_pool_from_log)->Apply(set_logged_block_sizes);

}  // namespace
}  // namespace blockrelay
