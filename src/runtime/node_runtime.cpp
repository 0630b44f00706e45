#include "runtime/node_runtime.h"

#include <sys/statvfs.h>

#include <future>

#include "crypto/cpu_features.h"
#include "crypto/random.h"
#include "runtime/buffer_prefaulter.h"
#include "runtime/key_files.h"
#include "runtime/network_driver.h"
#include "stream/stream_propagation.h"

namespace blockrelay {
namespace {

std::unique_ptr<Transport> create_node_transport(const RelayConfig& config,
                                                 const NodeExtensions& extensions) {
  TransportConfig transport_config;
  if (config.max_upload_mbps) transport_config.max_upload_rate = *config.max_upload_mbps * 1e6 / 8;
  auto transport = create_paced_transport(transport_config);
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
  engine_config.peers.local_node_id = node_id;
  engine_config.peers.configured_peers = config.peers;
  engine_config.peers.is_discovery_enabled = config.is_discovery_enabled;
  engine_config.peers.random_seed = generate_random_integer();
  engine_config.fetch.seed = generate_random_integer();
  return engine_config;
}

}  // namespace

NodeRuntime::NodeRuntime(const RelayConfig& config, const NodeExtensions& extensions)
    : config_(config),
      stream_key_(load_stream_key(config.data_directory)),
      pool_epoch_(generate_random_hex(8)),
      pool_(config.max_pool_bytes),
      store_({.data_directory = config.data_directory, .chain_id = compute_chain_id(config.chain)}),
      transport_(create_node_transport(config, extensions)),
      driver_(std::make_unique<NetworkDriver>(
          resolve_host(config.listen).front(), load_node_key(config.data_directory),
          compute_chain_id(config.chain), event_loop_, *transport_, logger_)) {
  get_simd_level();  // Reports an invalid BLOCKRELAY_SIMD here instead of in a job.
  engine_ = create_engine(std::chrono::steady_clock::now(),
                          make_engine_config(config, get_node_id(), stream_key_),
                          {.transport = *transport_,
                           .connector = *driver_,
                           .job_runner = job_runner_,
                           .store = store_,
                           .observer = monitor_,
                           .create_propagation = extensions.create_propagation_factory
                                                     ? extensions.create_propagation_factory(pool_)
                                                     : create_stream_factory({.code = config.code}),
                           .create_assembly = create_block_assembly,
                           .get_pool_snapshot = [this] { return pool_.get_snapshot(); }});
  buffer_prefaulter_ = start_buffer_prefaulter(*this);
  network_thread_ = std::thread([this] {
    pthread_setname_np(pthread_self(), "network");
    driver_->run_engine(*engine_);
  });
}

NodeRuntime::~NodeRuntime() {
  event_loop_.post_task([this] { driver_->request_stop(); });
  network_thread_.join();
  job_runner_.stop_workers();
}

void NodeRuntime::call_engine(const std::function<void(Engine&, TimePoint)>& function) {
  const auto completion = std::make_shared<std::promise<std::exception_ptr>>();
  std::future<std::exception_ptr> result = completion->get_future();
  event_loop_.post_task([this, &function, completion] {
    std::exception_ptr exception;
    try {
      function(*engine_, std::chrono::steady_clock::now());
    } catch (const InputError&) {
      exception = std::current_exception();
    }
    completion->set_value(std::move(exception));
  });
  if (const std::exception_ptr exception = result.get()) std::rethrow_exception(exception);
}

void NodeRuntime::wait_for_write(
    const std::function<void(Engine&, TimePoint, WriteCallback)>& start_write) {
  const auto completion = std::make_shared<std::promise<std::string>>();
  std::future<std::string> result = completion->get_future();
  call_engine([&](Engine& engine, TimePoint now) {
    start_write(engine, now, [completion](TimePoint, const std::string& storage_error) {
      completion->set_value(storage_error);
    });
  });
  const std::string storage_error = result.get();
  if (!storage_error.empty()) throw StorageError(storage_error);
}

NodeReport NodeRuntime::collect_report() {
  NodeReport report;
  call_engine([&](Engine& engine, TimePoint now) {
    report = {.status = engine.get_status(now),
              .peers = engine.get_connected_peers(),
              .engine = engine.get_counters(),
              .propagation = engine.get_propagation_counters(),
              .fetch = engine.get_fetch_counters(),
              .network = driver_->get_counters(),
              .history = monitor_.get_history(),
              .uplink_rate = transport_->get_uplink_rate()};
  });
  report.pool_transaction_count = pool_.get_transaction_count();
  report.pool_bytes = pool_.get_used_bytes();
  report.stored_bytes = store_.get_totals().list_bytes;
  if (struct statvfs disk; statvfs(config_.data_directory.c_str(), &disk) == 0) {
    report.disk_available_bytes = disk.f_bavail * disk.f_frsize;
  }
  return report;
}

const NodeId& NodeRuntime::get_node_id() const { return driver_->get_node_id(); }

SocketAddress NodeRuntime::get_listen_address() const { return driver_->get_listen_address(); }

}  // namespace blockrelay
