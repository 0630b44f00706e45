// One run of a simulated node: the real engine and transport on a virtual network thread.
#pragma once

#include <deque>

#include "engine/node_loop.h"
#include "testnet/simulator/node_pool.h"
#include "testnet/simulator/simulated_endpoint.h"
#include "testnet/simulator/simulated_job_runner.h"
#include "testnet/simulator/thread_scheduler.h"

namespace blockrelay::testnet {

/// The references must outlive the process.
struct ProcessResources {
  NodeIndex node;
  EventLoop& event_loop;
  PacketNetwork& network;
  BlockStore& store;
  NodePool& pool;
  EngineObserver& observer;
  std::unique_ptr<Transport> transport;
  PropagationFactory create_propagation;
  SimulatedMachine machine;
  Duration max_job_delay{};
  std::uint64_t seed = 0;
  decltype(EngineDependencies::find_modelled_block) find_modelled_block;
};

/// The thread's clock advances by the cost of each event, so packets queue while it is busy.
class SimulatedProcess final : private NodeLoop {
 public:
  using Request = std::function<void(TimePoint now)>;

  SimulatedProcess(EngineConfig config, ProcessResources resources);

  /// Runs the events before end_time, and returns the time of the next one. Throws
  /// std::logic_error if a deadline remains expired, which would occupy a real core.
  TimePoint run_until(TimePoint end_time);
  /// Runs request on the network thread. Only a request may change the engine or submit a job.
  void post_request(Request request);
  void set_paused(bool is_paused);

  Engine& get_engine() { return *engine_; }
  SimulatedJobRunner& get_job_runner() { return job_runner_; }
  const Transport& get_transport() const { return *transport_; }
  NodeUsage get_usage() const;
  Duration get_cpu_time() const { return from_seconds(get_usage().cpu_s); }

 private:
  class SignatureMeter;

  TimePoint read_clock() const override { return now_; }
  void receive_packets() override;
  bool send_packets(std::span<OutgoingPacket> packets) override;

  /// Advances the clock by more than cost if the thread shares its core.
  void charge_cpu_time(Duration cost);
  void check_deadline_progress(TimePoint start_time);

  NodeIndex node_;
  EventLoop& event_loop_;
  PacketNetwork& network_;
  const CostTable& costs_;
  Wait wait_;
  /// The argument of the current run_until call.
  TimePoint end_time_;
  Duration thread_cpu_time_{};
  ThreadScheduler scheduler_;
  std::size_t expired_deadline_count_ = 0;
  bool is_paused_ = false;
  /// When the thread read each packet that was still in the socket's buffer at the latest delivery.
  std::deque<TimePoint> read_times_;
  std::vector<Request> requests_;
  SimulatedEndpoint endpoint_;
  SimulatedJobRunner job_runner_;
  std::unique_ptr<Transport> transport_;
  std::unique_ptr<Engine> engine_;
};

}  // namespace blockrelay::testnet
