// The time from a producer's choice of transactions until another ledger has them in block order,
// and has checked the signature of each one that is new to it. The two relays have one link of
// 100 Mbit/s and a round trip of 100 ms. The receiver's pool lacks 5% of the block.
#include <benchmark/benchmark.h>
#include <poll.h>

#include <future>
#include <numeric>
#include <random>

#include "base/check.h"
#include "bench/ledger/delaying_proxy.h"
#include "bench/ledger/ledger_interface.h"
#include "block/transaction_list.h"
#include "daemon/data_directory.h"
#include "tests/support/temporary_directory.h"

namespace blockrelay {
namespace {

using std::chrono::steady_clock;

constexpr std::size_t kTransactionBytes = 214, kMissInterval = 20;
/// The draft gets all slices but the last, which is chosen with the block.
constexpr std::size_t kSliceCount = 30;
constexpr Duration kSliceInterval = 500ms;
constexpr std::string_view kDomain = "transaction";
const SigningKey kUserKey(KeySeed{1});

/// A wall time, and the CPU time of the process, which has both relays and both ledgers.
struct Timestamp {
  TimePoint time = steady_clock::now();
  std::clock_t cpu_time = std::clock();
};

void report_stage(benchmark::State& state, const std::string& name, Timestamp start,
                  Timestamp end) {
  state.counters[name + "_ms"] = to_milliseconds(end.time - start.time);
  state.counters[name + "_cpu_ms"] =
      1e3 * static_cast<double>(end.cpu_time - start.cpu_time) / CLOCKS_PER_SEC;
}

struct Site {
  Site(const std::string& key_path, bool uses_http)
      : relay(create_config(key_path)),
        ledger_interface(uses_http ? create_http_interface(relay)
                                   : create_library_interface(relay)) {}

  RelayConfig create_config(const std::string& key_path) const {
    initialize_data_directory(directory.get_path());
    return {.data_directory = directory.get_path(),
            .listen = {"127.0.0.1", 0},
            .producers = {load_signing_key_file(key_path).get_public_key()},
            .producer_key_path = key_path,
            .is_discovery_enabled = false,
            .max_upload_mbps = 100};
  }

  /// Returns the handles, which are indexes of pool.
  std::vector<PoolHandle> add_to_pool(std::span<const ByteSpan> transactions) {
    std::vector<PoolHandle> handles(transactions.size());
    std::iota(handles.begin(), handles.end(), pool.size());
    pool.insert(pool.end(), transactions.begin(), transactions.end());
    relay.get_pool().add_transactions(transactions, handles);
    return handles;
  }

  TemporaryDirectory directory;
  Relay relay;
  std::unique_ptr<LedgerInterface> ledger_interface;
  std::vector<ByteSpan> pool{ByteSpan()};
};

/// A transaction starts with a signature of its rest. Only those that get checked have a real one.
struct Workload {
  Workload(std::size_t count, Site& producer, Site& receiver) : storage(count * kTransactionBytes) {
    fill_random_bytes(storage);
    std::vector<ByteSpan> known;
    for (std::size_t index = 0; index < count; ++index) {
      const auto bytes = std::span(storage).subspan(index * kTransactionBytes, kTransactionBytes);
      if (index % kMissInterval == 0) {
        std::ranges::copy(kUserKey.sign_message(kDomain, bytes.subspan(sizeof(Signature))),
                          bytes.begin());
      } else {
        known.push_back(bytes);
      }
      transactions.push_back(bytes);
    }
    receiver.add_to_pool(known);
    handles = producer.add_to_pool(transactions);
    std::ranges::shuffle(handles, std::mt19937_64(std::random_device()()));
    for (std::size_t index = 0; index < count; ++index)
      transactions[index] = producer.pool[handles[index]];
  }

  Bytes storage;
  /// In block order.
  std::vector<ByteSpan> transactions;
  std::vector<PoolHandle> handles;
};

void validate_transactions(std::span<const ByteSpan> transactions) {
  for (const ByteSpan transaction : transactions) {
    const auto signature = WireReader(transaction).read_array<sizeof(Signature)>("signature");
    BLOCKRELAY_CHECK(verify_signature(kUserKey.get_public_key(), kDomain,
                                      transaction.subspan(sizeof(Signature)), signature));
  }
}

/// The receiving ledger, for one block.
class Consumer {
 public:
  Consumer(Site& site, bool reads_draft)
      : transactions(2 * site.pool.size()),
        site_(site),
        reads_draft_(reads_draft),
        events_(site.relay.open_event_reader({}, site.relay.get_status().tip.height + 1)) {}

  void consume_block() {
    const BlockId block_id = wait_for_block();
    held_time = Timestamp();
    const ReceivedList& list = lists_.emplace_back(site_.ledger_interface->read_block(block_id));
    read_time = Timestamp();
    const std::vector<ByteSpan> missing = parse_transaction_list(list.missing_list);
    transactions.clear();
    auto next_missing = missing.begin();
    for (const PoolHandle handle : list.handles)
      transactions.push_back(handle != 0 ? site_.pool[handle] : *next_missing++);
    resolved_time = Timestamp();
    validate_transactions(missing);
    validated_time = Timestamp();
  }

  Timestamp held_time, read_time, resolved_time, validated_time;
  /// Its pages are mapped beforehand, as those of a buffer that a ledger reuses.
  std::vector<ByteSpan> transactions;

 private:
  BlockId wait_for_block() {
    while (true) {
      const EventBatch batch = events_->poll_events();
      if (!batch.events.empty()) return batch.events.front().block_id;
      const std::vector<Hint> hints = hints_->poll_hints().value();
      for (const Hint& hint : hints) {
        const auto* draft = std::get_if<DraftProgress>(&hint);
        if (draft != nullptr && reads_draft_) validate_draft(draft->draft_id);
      }
      pollfd descriptors[] = {{events_->get_descriptor(), POLLIN},
                              {hints_->get_descriptor(), POLLIN}};
      BLOCKRELAY_CHECK(poll(descriptors, std::size(descriptors), 60'000) > 0);
    }
  }

  void validate_draft(const DraftId& draft_id) {
    const ReceivedList& list =
        lists_.emplace_back(site_.ledger_interface->read_draft(draft_id, drafted_count_));
    drafted_count_ += list.handles.size();
    const std::vector<ByteSpan> missing = parse_transaction_list(list.missing_list);
    validate_transactions(missing);
    site_.add_to_pool(missing);
  }

  Site& site_;
  bool reads_draft_;
  std::unique_ptr<EventReader> events_;
  std::unique_ptr<HintReader> hints_ = site_.relay.open_hint_reader();
  std::deque<ReceivedList> lists_;
  std::size_t drafted_count_ = 0;
};

enum Mode { kNoDraft, kUnreadDraft, kReadDraft };

/// Returns the time at which the block was chosen.
Timestamp produce_block(Site& site, std::span<const PoolHandle> handles, Mode mode) {
  std::optional<DraftId> draft_id;
  std::size_t drafted_count = 0;
  if (mode != kNoDraft) {
    draft_id = site.relay.create_draft(site.relay.get_status().tip.height + 1);
    const std::size_t slice_size = handles.size() / kSliceCount;
    for (std::size_t slice = 1; slice < kSliceCount; ++slice, drafted_count += slice_size) {
      site.ledger_interface->append_to_draft(*draft_id, drafted_count,
                                             handles.subspan(drafted_count, slice_size));
      std::this_thread::sleep_for(kSliceInterval);
    }
  }
  const Timestamp start_time;
  site.ledger_interface->publish_block(draft_id, handles.subspan(drafted_count));
  return start_time;
}

/// Each repetition starts new relays, and sends a small block first.
void measure_ledger_to_ledger(benchmark::State& state) {
  const auto mode = static_cast<Mode>(state.range(1));
  const TemporaryDirectory key_directory;
  const std::string key_path = key_directory.get_path() + "/producer.key";
  create_signing_key_file(key_path);
  Site producer(key_path, state.range(2) != 0), receiver(key_path, state.range(2) != 0);
  const DelayingProxy proxy(producer.relay.get_listen_address().port, 100ms);
  receiver.relay.add_peer({producer.relay.get_node_id(), "127.0.0.1", proxy.get_port()});
  while (!receiver.relay.get_status().is_ready()) std::this_thread::sleep_for(10ms);
  const auto transfer_block = [&](std::size_t count, Mode block_mode) {
    const Workload workload(count, producer, receiver);
    std::this_thread::sleep_for(2s);
    Consumer consumer(receiver, block_mode == kReadDraft);
    auto consumption = std::async(std::launch::async, &Consumer::consume_block, &consumer);
    const Timestamp start_time = produce_block(producer, workload.handles, block_mode);
    consumption.get();
    BLOCKRELAY_CHECK(
        std::ranges::equal(consumer.transactions, workload.transactions, std::ranges::equal));
    report_stage(state, "held", start_time, consumer.held_time);
    report_stage(state, "read", consumer.held_time, consumer.read_time);
    report_stage(state, "resolve", consumer.held_time, consumer.resolved_time);
    report_stage(state, "validate", consumer.resolved_time, consumer.validated_time);
    return consumer.validated_time.time - start_time.time;
  };
  transfer_block(150'000, kNoDraft);
  for (auto iteration : state)
    state.SetIterationTime(to_seconds(transfer_block(state.range(0), mode)));
}
BENCHMARK(measure_ledger_to_ledger)
    ->ArgNames({"transactions", "mode", "http"})
    ->ArgsProduct({{5'000, 150'000, 1'500'000}, {kNoDraft}, {0, 1}})
    ->ArgsProduct({{5'000, 150'000, 1'200'000}, {kUnreadDraft, kReadDraft}, {0, 1}})
    ->Iterations(1)
    ->UseManualTime()
    ->Unit(benchmark::kMillisecond);

}  // namespace
}  // namespace blockrelay
