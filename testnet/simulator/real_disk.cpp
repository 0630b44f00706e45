#include "storage/disk_block_store.h"
#include "testnet/disk/memory_file_system.h"
#include "testnet/report/observations.h"
#include "testnet/simulator/node_disk.h"

namespace blockrelay::testnet {
namespace {

/// About the number of file operations in one write of a block or of the index.
constexpr std::size_t kMaxOperationsBeforeCrash = 16;

class RealDisk final : public NodeDisk {
 public:
  explicit RealDisk(std::uint64_t seed) : random_(seed), file_system_(random_.draw_bits()) {}

  BlockStore& open_store(const PoolLogSettings& settings) override {
    const DiskStoreOptions options{
        .data_directory = "/data",
        .chain_id = compute_chain_id(kChainName),
        .event_epoch = random_.draw_bits(),
        .pool = settings.pool != nullptr ? settings.pool->get_transaction_pool() : nullptr,
        .pool_log_mode = settings.mode,
        .write_rate = settings.write_rate};
    return store_.emplace(options, file_system_);
  }

  void lose_power(const std::function<void()>& run_pending_writes) override {
    file_system_.schedule_crash(random_.draw_index(kMaxOperationsBeforeCrash));
    run_pending_writes();
    file_system_.lose_power();
    store_.reset();
    file_system_.restart();
  }

  std::optional<EventCursor> find_event_cursor(std::string_view event_id) override {
    return store_->find_event_cursor(event_id);
  }

  EventPage read_events(EventCursor cursor) override { return store_->read_events(cursor); }

 private:
  Random random_;
  MemoryFileSystem file_system_;
  std::optional<DiskBlockStore> store_;
};

}  // namespace

std::unique_ptr<NodeDisk> create_real_disk(std::uint64_t seed) {
  return std::make_unique<RealDisk>(seed);
}

}  // namespace blockrelay::testnet
