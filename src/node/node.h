// A running node: the engine with its socket, threads, pool and store.
#pragma once

#include "node/config.h"
#include "node/extensions.h"
#include "node/node_report.h"
#include "node/socket_address.h"
#include "node/threaded_job_runner.h"
#include "storage/disk_block_store.h"

namespace blockrelay {

class NetworkDriver;

/// Thread safety: any thread other than the network thread may call any function.
class Node {
 public:
  /// Opens the store, binds the socket and starts the network thread.
  explicit Node(const NodeConfig& config, const NodeExtensions& extensions = {});
  /// Notifies the peers, and waits for the running jobs. Precondition: no call is in progress.
  ~Node();

  /// Runs function on the network thread, waits for it and rethrows its InputError. function must
  /// not block.
  void call_engine(const std::function<void(Engine& engine, TimePoint now)>& function);

  // These functions wait until the change is durable. They throw StorageError, and the exceptions
  // of their Engine counterparts.
  /// Returns false if the block was already held or being saved.
  bool publish_block(const BlockPtr& block);
  void prune_blocks(std::uint64_t below_height);
  void set_producers(const std::vector<Producer>& producers);

  EngineStatus get_status();
  NodeReport collect_report();

  const NodeConfig& get_config() const { return config_; }
  const NodeId& get_node_id() const;
  const PublicKey& get_stream_key() const { return stream_key_.get_public_key(); }
  SocketAddress get_listen_address() const;
  /// Differs at every start, because the pool is not saved.
  const std::string& get_pool_epoch() const { return pool_epoch_; }
  TransactionPool& get_pool() { return pool_; }
  DiskBlockStore& get_store() { return store_; }
  EventNotifier& get_event_notifier() { return event_notifier_; }

 private:
  void wait_for_write(const std::function<void(Engine&, TimePoint, WriteCallback)>& start_write);

  const NodeConfig config_;
  const SigningKey stream_key_;
  const std::string pool_epoch_;
  TransactionPool pool_;
  DiskBlockStore store_;
  EventNotifier event_notifier_;
  EngineMonitor monitor_{event_notifier_};
  EventLoop event_loop_;
  ThreadedJobRunner job_runner_{event_loop_};
  std::unique_ptr<Transport> transport_;
  std::unique_ptr<NetworkDriver> driver_;
  std::unique_ptr<Engine> engine_;
  std::thread network_thread_;
};

}  // namespace blockrelay
