#include "runtime/node_runtime.h"

#include <fmt/core.h>
#include <sys/statvfs.h>

#include "crypto/cpu_features.h"
#include "crypto/random.h"
#include "runtime/buffer_prefaulter.h"
#include "runtime/key_files.h"
#include "runtime/network_driver.h"
#include "runtime/producer_limits.h"
#include "runtime/result_promise.h"
#include "stream/stream_propagation.h"

namespace blockrelay {
namespace {

std::optional<double> get_max_upload_rate(const RelayConfig& config) {
  const std::optional<double> mbps = config.max_upload_mbps;
  if (!mbps) return std::nullopt;
  if (!(*mbps > 0)) throw InputError(fmt::format("max_upload_mbps={} is not above 0", *mbps));
  return *mbps * 1e6 / 8;
}

std::unique_ptr<Transport> create_node_transport(const RelayConfig& config,
                                                 const NodeExtensions& extensions) {
  auto transport = create_paced_transport({.max_upload_rate = get_max_upload_rate(config)});
  if (extensions.decorate_transport) return extensions.decorate_transport(std::move(transport));
  return transport;
}

EngineConfig make_engine_config(const RelayConfig& config, const NodeId& node_id,
                                const SigningKey& stream_key) {
  EngineConfig engine_config;
  engine_config.chain_id = compute_chain_id(config.chain);
  for (const PublicKey& key : config.producers) engine_config.producers.push_back({key});
  if (config.producer_key_path) {
    engine_config.producer_key = load_signing_key_file(*config.producer_key_path);
  }
  engine_config.stream_key = stream_key;
  engine_config.checkpoint = config.checkpoint;
  engine_config.retain_height_count = config.retain_height_count;
  engine_config.growth_limit = config.growth_limit;
  if (config.max_draft_bytes) engine_config.max_draft_bytes = *config.max_draft_bytes;
  engine_config.peers.is_private = config.is_private;
  engine_config.peers.waits_for_start = true;
  engine_config.peers.advertised_address = config.advertised_address;
  engine_config.peers.max_inbound_peer_count = config.max_inbound_peer_count;
  engine_config.peers.local_node_id = node_id;
  engine_config.peers.configured_peers = config.peers;
  engine_config.peers.seeds = config.seeds;
  engine_config.peers.is_discovery_enabled = config.is_discovery_enabled;
  engine_config.peers.random_seed = generate_random_integer();
  engine_config.fetch.seed = generate_random_integer();
  return engine_config;
}

std::uint64_t get_available_disk_bytes(const std::string& path) {
  struct statvfs disk {};
  return statvfs(path.c_str(), &disk) == 0 ? disk.f_bavail * disk.f_frsize : 0;
}

}  // namespace

NodeRuntime::NodeRuntime(const RelayConfig& config, const NodeExtensions& extensions)
    : config_(config),
      extensions_(extensions),
      stream_key_(load_stream_key(config.data_directory)),
      pool_epoch_(generate_random_hex(8)),
      pool_(config.max_pool_bytes,
            [this](std::size_t evicted_count) {
              eviction_monitor_.record_evictions(std::chrono::steady_clock::now(), evicted_count);
            }),
      store_({.data_directory = config.data_directory,
              .chain_id = compute_chain_id(config.chain),
              .pool = &pool_,
              .pool_log_mode = config.pool_log_mode}),
      driver_(std::make_unique<NetworkDriver>(
          resolve_host(config.listen).front(), load_node_key(config.data_directory),
          compute_chain_id(config.chain), get_max_upload_rate(config), event_loop_, logger_)),
      engine_config_(make_engine_config(config, get_node_id(), stream_key_)) {
  get_simd_level();  // Reports an invalid BLOCKRELAY_SIMD here instead of in a job.
  migrate_producer_limits(config.data_directory, config.producers, store_);
  if (const std::size_t file_count = store_.count_unrecorded_files(); file_count > 0) {
    logger_.write_log(LogSeverity::kWarning, "ignoring block files that the commit log lacks",
                      {{"file_count", std::to_string(file_count)},
                       {"remedy", "none after a crash; after a restore, `blockrelay recover`"}});
  }
  start_engine();
  buffer_prefaulter_ = start_buffer_prefaulter(*this);
  network_thread_ = std::thread([this] { run_network_thread(); });
}

void NodeRuntime::set_producers(const std::vector<Producer>& producers) {
  const ProducerSet valid_set(producers);  // An InputError must precede every write.
  const std::lock_guard lock(producer_mutex_);
  save_producer_set(valid_set, std::nullopt);
}

ProducerSet NodeRuntime::change_producers(const ProducerChange& change) {
  const std::lock_guard lock(producer_mutex_);
  // Keeping the previous set until the end frees it on this thread.
  const ProducerSet previous_set = get_producer_set();
  ProducerSet producers = previous_set.apply_change(change);
  save_producer_set(producers, change);
  return producers;
}

ProducerSet NodeRuntime::get_producer_set() {
  std::optional<ProducerSet> producers;
  call_engine([&](Engine& engine, TimePoint) { producers = engine.get_producer_set(); });
  return *producers;
}

void NodeRuntime::save_producer_set(const ProducerSet& producers,
                                    const std::optional<ProducerChange>& change) {
  wait_for_write([&](Engine& engine, TimePoint now, WriteCallback callback) {
    engine.replace_producer_set(now, producers, change, std::move(callback));
  });
}

void NodeRuntime::change_peers(const std::function<void(Engine&, TimePoint)>& function) {
  call_engine([&](Engine& engine, TimePoint now) {
    function(engine, now);
    // restart_engine may be unable to allocate this copy.
    engine_config_.peers.configured_peers = engine.get_configured_peers();
  });
}

void NodeRuntime::start_engine() {
  transport_ = create_node_transport(config_, extensions_);
  engine_ = create_engine(
      std::chrono::steady_clock::now(), engine_config_,
      {.transport = *transport_,
       .connector = *driver_,
       .job_runner = job_runner_,
       .store = store_,
       .observer = monitor_,
       .create_propagation = extensions_.create_propagation_factory
                                 ? extensions_.create_propagation_factory(pool_)
                                 : create_stream_factory({}, config_.uses_sorted_manifests),
       .create_assembly = create_block_assembly,
       .get_pool_snapshot = [this] { return pool_.get_snapshot(); },
       .evict_transactions = [this](auto ids) { pool_.evict_if_nearly_full(ids); }});
}

void NodeRuntime::run_network_thread() {
  pthread_setname_np(pthread_self(), "network");
  while (true) {
    try {
      driver_->run_engine(*engine_, *transport_);
      return driver_->close_all_links();
    } catch (const std::bad_alloc&) {
      if (!restart_engine()) return;
    }
  }
}

// The failed allocation may have interrupted any update of the engine's state. The store is
// consistent at all times, so a new engine continues from it as after a crash.
bool NodeRuntime::restart_engine() {
  // Bounds the CPU time and the handshakes that a persistent lack of memory causes.
  constexpr Duration kRestartDelay = 250ms;
  ++engine_restart_count_;
  while (!is_stopping_) {
    job_runner_.cancel_jobs();
    try {
      engine_.reset();
      transport_.reset();
      driver_->close_all_links();
      logger_.write_limited_log(
          LogSeverity::kError, "out of memory; restarting the protocol",
          {{"remedy", "raise the memory limit of the process, or lower max_pool_bytes"}});
      std::this_thread::sleep_for(kRestartDelay);
      start_engine();
      event_notifier_.notify_readers(event_notifier_.get_last_event());
      return true;
    } catch (const std::exception&) {
      std::this_thread::sleep_for(kRestartDelay);
    }
  }
  return false;
}

NodeRuntime::~NodeRuntime() {
  is_stopping_ = true;
  driver_->request_stop();
  network_thread_.join();
  job_runner_.stop_workers();
  try {
    store_.write_deferred_blocks();
  } catch (const std::exception&) {
    // The next startup loads them from their reference files.
  }
}

void NodeRuntime::call_engine(const std::function<void(Engine&, TimePoint)>& function) {
  auto completion = std::make_shared<ResultPromise<std::exception_ptr>>();
  auto result = completion->get_future();
  event_loop_.post_task([this, &function, completion = std::move(completion)] {
    std::exception_ptr exception;
    try {
      function(*engine_, std::chrono::steady_clock::now());
    } catch (const InputError&) {
      exception = std::current_exception();
    }
    completion->set_value(std::move(exception));
  });
  if (const std::exception_ptr exception = wait_for_result(result))
    std::rethrow_exception(exception);
}

void NodeRuntime::wait_for_write(
    const std::function<void(Engine&, TimePoint, WriteCallback)>& start_write) {
  auto completion = std::make_shared<ResultPromise<std::string>>();
  auto result = completion->get_future();
  call_engine([&](Engine& engine, TimePoint now) {
    start_write(engine, now,
                [completion = std::move(completion)](TimePoint, const std::string& storage_error) {
                  completion->set_value(storage_error);
                });
  });
  const std::string storage_error = wait_for_result(result);
  if (!storage_error.empty()) throw StorageError(storage_error);
}

EngineStatus NodeRuntime::read_status(const Engine& engine, TimePoint now) const {
  EngineStatus status = engine.get_status(now);
  if (const auto warning = eviction_monitor_.find_warning(now)) status.warnings.push_back(*warning);
  return status;
}

EngineStatus NodeRuntime::get_status() {
  EngineStatus status;
  call_engine([&](Engine& engine, TimePoint now) { status = read_status(engine, now); });
  return status;
}

NodeReport NodeRuntime::collect_report() {
  NodeReport report;
  call_engine([&](Engine& engine, TimePoint now) {
    report = {.status = read_status(engine, now),
              .peers = engine.get_connected_peers(),
              .engine = engine.get_counters(),
              .propagation = engine.get_propagation_counters(),
              .fetch = engine.get_fetch_counters(),
              .network = driver_->get_counters(),
              .history = monitor_.get_history(),
              .engine_restart_count = engine_restart_count_,
              .uplink_rate = transport_->get_uplink_rate()};
    if (config_.is_private || !config_.is_discovery_enabled) {
      report.configured_peer_count = engine.get_configured_peers().size();
    }
  });
  report.pool_transaction_count = pool_.get_ledger_usage().transaction_count;
  report.pool_bytes = pool_.get_ledger_usage().used_bytes;
  report.pool_evicted_count = eviction_monitor_.get_evicted_count();
  report.pool_log = store_.get_pool_log()->get_status();
  report.unlogged_pool_bytes =
      report.status.is_pool_log_active ? pool_.estimate_unlogged_bytes() : 0;
  report.stored_bytes = store_.get_totals().list_bytes;
  report.disk_available_bytes =
      std::min(get_available_disk_bytes(config_.data_directory),
               get_available_disk_bytes(config_.data_directory + "/blocks"));
  return report;
}

const NodeId& NodeRuntime::get_node_id() const { return driver_->get_node_id(); }

void NodeRuntime::listen_on_tcp() {
  call_engine([&](Engine&, TimePoint) { driver_->listen_on_tcp(); });
}

SocketAddress NodeRuntime::get_listen_address() const { return driver_->get_listen_address(); }

}  // namespace blockrelay
