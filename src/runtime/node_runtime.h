// The parts of a running node: the engine with its socket, threads, pool and store. Programs use
// it through Relay.
#pragma once

#include <thread>

#include "net/socket_address.h"
#include "runtime/eviction_monitor.h"
#include "runtime/extensions.h"
#include "runtime/node_report.h"
#include "runtime/relay_config.h"
#include "runtime/threaded_job_runner.h"
#include "storage/disk_block_store.h"

namespace blockrelay {

class NetworkDriver;

/// Thread safety: any thread other than the network thread may call any function.
class NodeRuntime {
 public:
  /// Opens the store, binds the socket and starts the network thread.
  NodeRuntime(const RelayConfig& config, const NodeExtensions& extensions);
  /// Notifies the peers, and waits for the running jobs. No call may be in progress.
  ~NodeRuntime();

  /// Runs function on the network thread, waits for it and rethrows its InputError. function must
  /// not block.
  void call_engine(const std::function<void(Engine& engine, TimePoint now)>& function);
  /// Like call_engine, and then waits for the callback. Throws its error as a StorageError.
  void wait_for_write(const std::function<void(Engine&, TimePoint, WriteCallback)>& start_write);
  void set_producers(const std::vector<Producer>& producers);
  /// Returns the resulting set.
  ProducerSet change_producers(const ProducerChange& change);
  ProducerSet get_producer_set();
  /// Like call_engine, for a function that changes the configured peers.
  void change_peers(const std::function<void(Engine& engine, TimePoint now)>& function);
  /// Like the report, adds the warnings of the parts outside the engine.
  EngineStatus get_status();
  NodeReport collect_report();

  const RelayConfig& get_config() const { return config_; }
  Logger& get_logger() { return logger_; }
  const NodeId& get_node_id() const;
  const PublicKey& get_stream_key() const { return stream_key_.get_public_key(); }
  const std::optional<SigningKey>& get_producer_key() const { return engine_config_.producer_key; }
  SocketAddress get_listen_address() const;
  void listen_on_tcp();
  const std::string& get_pool_epoch() const { return pool_epoch_; }
  TransactionPool& get_pool() { return pool_; }
  DiskBlockStore& get_store() { return store_; }
  EventNotifier& get_event_notifier() { return event_notifier_; }
  HintBroadcaster& get_hint_broadcaster() { return monitor_.get_hint_broadcaster(); }

 private:
  EngineStatus read_status(const Engine& engine, TimePoint now) const;
  /// Requires producer_mutex_.
  void save_producer_set(const ProducerSet& producers, const std::optional<ProducerChange>& change);
  void start_engine();
  void run_network_thread();
  /// Returns false if the node stops first.
  bool restart_engine();

  const RelayConfig config_;
  const NodeExtensions extensions_;
  Logger logger_{config_.log_sink, config_.log_level};
  const SigningKey stream_key_;
  const std::string pool_epoch_;
  EvictionMonitor eviction_monitor_{logger_, config_.max_pool_bytes};
  TransactionPool pool_;
  DiskBlockStore store_;
  std::mutex producer_mutex_;
  EventNotifier event_notifier_;
  EngineMonitor monitor_{event_notifier_, logger_};
  EventLoop event_loop_;
  ThreadedJobRunner job_runner_{event_loop_};
  std::unique_ptr<NetworkDriver> driver_;
  EngineConfig engine_config_;
  std::unique_ptr<Transport> transport_;
  std::unique_ptr<Engine> engine_;
  std::uint64_t engine_restart_count_ = 0;
  std::atomic<bool> is_stopping_ = false;
  std::jthread buffer_prefaulter_;
  std::thread network_thread_;
};

}  // namespace blockrelay
