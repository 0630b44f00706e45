// The store on the file system of TMPDIR.
#include <benchmark/benchmark.h>

#include <chrono>
#include <ctime>

#include "tests/storage/store_helpers.h"
#include "tests/support/temporary_directory.h"

namespace blockrelay {
namespace {

/// The first argument is the transaction count. If the second is 1, each save also syncs the
/// directory, as the conventional sequence does (journal/storage.md).
void save_blocks(benchmark::State& state) {
  const TemporaryDirectory directory;
  DiskBlockStore store(make_store_options(directory.get_path()));
  const auto block = std::const_pointer_cast<Block>(make_chain(1, state.range(0))[0]);
  SignedHeader& header = *block;
  for (auto _ : state) {
    ++header.header.height;
    header = sign_header(header.header, make_test_key());
    store.write_block(block);
    if (state.range(1)) get_posix_file_system().sync_directory(directory.get_path() + "/blocks");
    store.append_events(std::array{make_event(BlockState::kHeld, header)}, {&header, 1});
  }
}

/// Times the work after a block's last symbol, and reports the early write as early_ms. The
/// arguments are the transaction count and the percentage of misses.
void save_after_early_write(benchmark::State& state) {
  const TemporaryDirectory directory;
  DiskBlockStore store(make_store_options(directory.get_path()));
  const auto block = std::const_pointer_cast<Block>(make_chain(1, state.range(0))[0]);
  TestRandom random(1);
  const KnownParts known = select_known_parts(random, *block, static_cast<int>(state.range(1)));
  SignedHeader& header = *block;
  std::chrono::duration<double, std::milli> early_duration{};
  std::clock_t early_cpu_time = 0;
  for (auto _ : state) {
    state.PauseTiming();
    ++header.header.height;
    header = sign_header(header.header, make_test_key());
    const auto start_time = std::chrono::steady_clock::now();
    early_cpu_time -= std::clock();
    const auto early_write = store.begin_early_write();
    early_write->append_bytes(known.parts);
    early_cpu_time += std::clock();
    early_duration += std::chrono::steady_clock::now() - start_time;
    state.ResumeTiming();
    store.finish_early_write(block, *early_write, known.extents);
    store.append_events(std::array{make_event(BlockState::kHeld, header)}, {&header, 1});
  }
  state.counters["early_ms"] = {early_duration.count(), benchmark::Counter::kAvgIterations};
  state.counters["early_cpu_ms"] = {1e3 * static_cast<double>(early_cpu_time) / CLOCKS_PER_SEC,
                                    benchmark::Counter::kAvgIterations};
}

/// Times read, which returns a byte count, on a 32 MB block in the page cache. If the argument is
/// 1, the block had an early write with 5% misses.
void run_reads(benchmark::State& state, const auto& read) {
  const TemporaryDirectory directory;
  DiskBlockStore store(make_store_options(directory.get_path()));
  static const BlockPtr block = make_chain(1, 150'000)[0];
  save_block(store, block);
  if (TestRandom random(1); state.range(0)) {
    const KnownParts known = select_known_parts(random, *block, 5);
    const auto early_write = store.begin_early_write();
    early_write->append_bytes(known.parts);
    store.finish_early_write(block, *early_write, known.extents);
  }
  if (!has_intact_block(store, block)) state.SkipWithError("the stored block differs");
  std::size_t byte_count = 0;
  for (auto _ : state) byte_count += read(store, *block);
  state.SetBytesProcessed(byte_count);
}

void read_transaction_list(benchmark::State& state) {
  run_reads(state, [](DiskBlockStore& store, const Block& block) {
    return store.read_transaction_list(block.block_id).bytes.size();
  });
}

void read_and_hash_block(benchmark::State& state) {
  run_reads(state, [](DiskBlockStore& store, const Block& block) {
    return store.read_block(block.block_id)->body.get_list().size();
  });
}

void read_random_chunk(benchmark::State& state) {
  TestRandom random(1);
  run_reads(state, [&](DiskBlockStore& store, const Block& block) {
    return store.read_chunk(block.block_id, random() % block.body.chunk_roots.size()).size();
  });
}

constexpr std::size_t kLargeStoreBlockCount = 100'000;

/// The block files are empty, because startup and replay never open an indexed block's file.
void fill_large_store(const std::string& path) {
  DiskBlockStore store(make_store_options(path));
  std::vector<SignedHeader> headers;
  std::vector<BlockEvent> events;
  for (SignedHeader block = *make_test_block({}); headers.size() < kLargeStoreBlockCount;) {
    get_posix_file_system().open_file(path + "/blocks/" + to_hex(block.block_id) + ".block",
                                      OpenMode::kReadWrite);
    headers.push_back(block);
    events.push_back(make_event(BlockState::kHeld, block));
    events.push_back(make_event(BlockState::kDelivered, block));
    ++block.header.height;
    block.header.parent_id = block.block_id;
    block.block_id = compute_sha256({serialize_header(block.header)});
  }
  store.append_events(events, headers);
}

DiskStoreOptions get_large_store_options() {
  static std::optional<TemporaryDirectory> directory;
  if (!directory) fill_large_store(directory.emplace().get_path());
  return make_store_options(directory->get_path());
}

void start_large_store(benchmark::State& state) {
  const DiskStoreOptions options = get_large_store_options();
  for (auto _ : state) {
    if (DiskBlockStore(options).load_state(/*max_event_count=*/256).totals.held_count !=
        kLargeStoreBlockCount) {
      state.SkipWithError("the block count is wrong");
    }
  }
}

void rebuild_large_index(benchmark::State& state) {
  const DiskStoreOptions options = get_large_store_options();
  for (auto _ : state) {
    IndexFiles::remove_files(get_posix_file_system(), options.data_directory + "/index.sqlite");
    if (DiskBlockStore(options).get_totals().held_count != kLargeStoreBlockCount)
      state.SkipWithError("the block count is wrong");
  }
}

/// The large store's log is due for a compaction. Reports the slowest commit as max_ms.
void commit_during_compaction(benchmark::State& state) {
  const TemporaryDirectory directory;
  fill_large_store(directory.get_path());
  DiskBlockStore store(make_store_options(directory.get_path()));
  std::chrono::duration<double, std::milli> max_duration{};
  for (auto _ : state) {
    const auto start_time = std::chrono::steady_clock::now();
    store.write_record("name", Bytes{1});
    max_duration = std::max<decltype(max_duration)>(max_duration,
                                                    std::chrono::steady_clock::now() - start_time);
  }
  state.counters["max_ms"] = max_duration.count();
}

void replay_events(benchmark::State& state) {
  DiskBlockStore store(get_large_store_options());
  std::size_t event_count = 0;
  for (auto _ : state) event_count += read_all_events(store).size();
  state.SetItemsProcessed(event_count);
}

/// Rejects the top of the chain and undoes that. The argument is the number of blocks.
void reject_branch(benchmark::State& state) {
  DiskBlockStore store(get_large_store_options());
  const BlockId block_id =
      store.find_blocks_at_height(kLargeStoreBlockCount + 1 - state.range(0)).at(0).block_id;
  for (auto _ : state) {
    store.reject_block(block_id);
    state.PauseTiming();
    store.undo_rejection(block_id);
    state.ResumeTiming();
  }
}

BENCHMARK(reject_branch)->Arg(1)->Arg(10'000)->Iterations(3)->Unit(benchmark::kMillisecond);
BENCHMARK(save_after_early_write)
    ->ArgsProduct({{9'375, 150'000, 600'000}, {5}})
    ->Args({23'400, 47})
    ->Iterations(16)
    ->MeasureProcessCPUTime()
    ->Unit(benchmark::kMillisecond);
BENCHMARK(save_blocks)
    ->ArgsProduct({{500, 9'375, 23'400, 150'000, 600'000}, {0, 1}})
    ->Iterations(16)
    ->MeasureProcessCPUTime()
    ->Unit(benchmark::kMillisecond);
BENCHMARK(save_blocks)->Args({1, 0})->Iterations(1'000)->Unit(benchmark::kMillisecond);
BENCHMARK(read_transaction_list)
    ->DenseRange(0, 1)
    ->MeasureProcessCPUTime()
    ->Unit(benchmark::kMillisecond);
BENCHMARK(read_and_hash_block)
    ->DenseRange(0, 1)
    ->MeasureProcessCPUTime()
    ->Unit(benchmark::kMillisecond);
BENCHMARK(read_random_chunk)->DenseRange(0, 1)->Unit(benchmark::kMicrosecond);
BENCHMARK(start_large_store)->Unit(benchmark::kMillisecond);
BENCHMARK(rebuild_large_index)->Unit(benchmark::kMillisecond);
BENCHMARK(commit_during_compaction)->Iterations(200)->Unit(benchmark::kMillisecond);
BENCHMARK(replay_events)->Unit(benchmark::kMillisecond);

}  // namespace
}  // namespace blockrelay
