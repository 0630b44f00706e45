#include "testnet/simulator/simulated_process.h"

#include <fmt/core.h>

#include "propagation/message_type.h"
#include "testnet/faulty/transport_decorator.h"

namespace blockrelay::testnet {
namespace {

/// The packets that the thread receives before it sends again.
constexpr std::size_t kReceiveBatchSize = 256;
/// The capacity of a 4 MiB socket buffer.
constexpr std::size_t kSocketBufferPacketCount = 1'800;
constexpr std::size_t kMaxExpiredDeadlineCount = 1'000;

}  // namespace

class SimulatedProcess::SignatureMeter final : public TransportDecorator {
 public:
  SignatureMeter(std::unique_ptr<Transport> inner, SimulatedProcess& process)
      : TransportDecorator(std::move(inner)), process_(process) {}

 private:
  void handle_datagrams(TimePoint now, LinkId link_id,
                        std::span<const ByteSpan> datagrams) override {
    for (const ByteSpan datagram : datagrams) {
      const DatagramType type{datagram.front()};
      const CostTable& costs = process_.costs_;
      if (type == DatagramType::kAnnouncement) process_.charge_cpu_time(costs.signature_check);
      if (type == DatagramType::kDescriptor) process_.charge_cpu_time(costs.descriptor_check);
    }
    TransportDecorator::handle_datagrams(now, link_id, datagrams);
  }

  SimulatedProcess& process_;
};

SimulatedProcess::SimulatedProcess(EngineConfig config, ProcessResources resources)
    : node_(resources.node),
      event_loop_(resources.event_loop),
      network_(resources.network),
      costs_(resources.machine.get_costs()),
      wait_{event_loop_.get_time()},
      scheduler_(/*tick_phase=*/Duration(mix_bits(node_) >> 32)),
      endpoint_(node_, now_, network_, *this),
      job_runner_(now_, resources.machine, resources.max_job_delay, resources.seed),
      transport_(std::make_unique<SignatureMeter>(std::move(resources.transport), *this)) {
  now_ = event_loop_.get_time();
  EngineDependencies dependencies{
      .transport = *transport_,
      .connector = endpoint_,
      .job_runner = job_runner_,
      .store = resources.store,
      .observer = resources.observer,
      .create_propagation = std::move(resources.create_propagation),
      .create_assembly = std::bind_front(&NodePool::create_assembly, &resources.pool),
      .get_pool_snapshot = std::bind_front(&NodePool::get_snapshot, &resources.pool)};
  dependencies.find_modelled_block = std::move(resources.find_modelled_block);
  engine_ = create_engine(now_, std::move(config), std::move(dependencies));
  attach_engine(*engine_, *transport_);
  event_loop_.wake_node(node_, now_);
}

TimePoint SimulatedProcess::run_until(TimePoint end_time) {
  if (is_paused_) return kNoDeadline;
  now_ = std::max(now_, event_loop_.get_time());
  end_time_ = end_time;
  for (const Request& request : std::exchange(requests_, {})) {
    request(now_);
    wait_.deadline = std::min(wait_.deadline, now_ - kTimerLatency);
  }
  while (true) {
    const TimePoint event_time =
        std::min({wait_.deadline + kTimerLatency, job_runner_.get_next_event_time(),
                  wait_.is_ended_by_packet ? network_.find_next_delivery_time(node_, end_time)
                                           : kNoDeadline});
    const TimePoint start_time = scheduler_.find_start_time(now_, event_time);
    if (start_time >= end_time) return start_time;
    scheduler_.start_iteration(start_time - std::max(now_, event_time));
    now_ = start_time;
    job_runner_.set_network_thread_running(true);
    charge_cpu_time(costs_.loop_iteration);
    const TimePoint iteration_time = now_;
    job_runner_.complete_elapsed_jobs();
    run_iteration(wait_, start_time);
    job_runner_.set_network_thread_running(false);
    check_deadline_progress(iteration_time);
    wait_ = get_next_wait();
  }
}

void SimulatedProcess::post_request(Request request) {
  requests_.push_back(std::move(request));
  event_loop_.wake_node(node_, event_loop_.get_time());
}

void SimulatedProcess::set_paused(bool is_paused) {
  is_paused_ = is_paused;
  event_loop_.wake_node(node_, event_loop_.get_time());
}

NodeUsage SimulatedProcess::get_usage() const {
  NodeUsage usage = job_runner_.get_usage();
  usage.cpu_s += to_seconds(thread_cpu_time_);
  usage.core_wait_s += to_seconds(scheduler_.get_total_wait());
  return usage;
}

void SimulatedProcess::charge_cpu_time(Duration cost) {
  now_ += scheduler_.run_thread(cost, job_runner_.get_network_thread_share());
  thread_cpu_time_ += cost;
}

void SimulatedProcess::receive_packets() {
  const TimePoint read_time = std::min(now_, end_time_);
  for (std::size_t count = 0; count < kReceiveBatchSize; ++count) {
    if (network_.find_next_delivery_time(node_, end_time_) >= read_time) return;
    const Delivery delivery = network_.pop_delivery(node_);
    while (!read_times_.empty() && read_times_.front() <= delivery.time) read_times_.pop_front();
    if (read_times_.size() == kSocketBufferPacketCount) continue;
    read_times_.push_back(now_);
    charge_cpu_time(costs_.packet_receive);
    endpoint_.handle_delivery(delivery);
  }
}

bool SimulatedProcess::send_packets(std::span<OutgoingPacket> packets) {
  for (OutgoingPacket& packet : packets) {
    charge_cpu_time(costs_.packet_send);
    endpoint_.send_packet(packet);
  }
  return true;
}

void SimulatedProcess::check_deadline_progress(TimePoint start_time) {
  expired_deadline_count_ = get_timer_deadline() <= start_time ? expired_deadline_count_ + 1 : 0;
  if (expired_deadline_count_ <= kMaxExpiredDeadlineCount) return;
  throw std::logic_error(
      fmt::format("the {}'s deadline remains expired after {} iterations",
                  engine_->get_next_deadline() <= start_time ? "engine" : "transport",
                  kMaxExpiredDeadlineCount));
}

}  // namespace blockrelay::testnet
