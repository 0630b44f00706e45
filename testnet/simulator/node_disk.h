// The storage of a simulated node, which outlives its processes.
#pragma once

#include <functional>

#include "storage/index_types.h"
#include "testnet/simulator/node_pool.h"

namespace blockrelay::testnet {

struct PoolLogSettings {
  /// Must remain until the next lose_power. Without it, nothing is logged.
  NodePool* pool = nullptr;
  PoolLogMode mode = PoolLogMode::kAuto;
  /// Stands for the rate that the node would measure, in bytes per second.
  double write_rate = 0;
};

/// Calls of open_store and lose_power alternate. The read functions require an open store.
class NodeDisk {
 public:
  virtual ~NodeDisk() = default;

  virtual BlockStore& open_store(const PoolLogSettings& settings) = 0;
  /// Closes the store. run_pending_writes, if it is called, is interrupted at a random operation.
  virtual void lose_power(const std::function<void()>& run_pending_writes) = 0;

  /// As in DiskBlockStore.
  virtual std::optional<EventCursor> find_event_cursor(std::string_view event_id) = 0;
  virtual EventPage read_events(EventCursor cursor) = 0;
};

/// Runs the real store on a file system that tears unsynced writes.
std::unique_ptr<NodeDisk> create_real_disk(std::uint64_t seed);
/// Keeps references to the written blocks, and loses every write that has not completed.
std::unique_ptr<NodeDisk> create_modelled_disk(std::uint64_t seed);

}  // namespace blockrelay::testnet
