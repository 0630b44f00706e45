#include "testnet/simulator/simulated_process.h"

#include <fmt/core.h>

#include "propagation/message_type.h"
#include "testnet/faulty/transport_decorator.h"

namespace blockrelay::testnet {
namespace {

/// The packets that the thread receives before it sends again.
constexpr std::size_t kReceiveBatchSize = 32;
/// The capacity of a 4 MiB socket buffer.
constexpr std::size_t kSocketBufferPacketCount = 1'800;
constexpr std::size_t kMaxExpiredDeadlineCount = 1'000;

}  // namespace

class SimulatedProcess::SignatureMeter final : public TransportDecorator {
 public:
  SignatureMeter(std::unique_ptr<Transport> inner, SimulatedProcess& process)
      : TransportDecorator(std::move(inner)), process_(process) {}

 private:
  void handle_datagram(TimePoint now, LinkId link_id, ByteSpan datagram) override {
    const DatagramType type{datagram.front()};
    if (type == DatagramType::kAnnouncement) process_.charge_cpu_time(kSignatureCheckCost);
    if (type == DatagramType::kDescriptor) process_.charge_cpu_time(kDescriptorCheckCost);
    TransportDecorator::handle_datagram(now, link_id, datagram);
  }

  SimulatedProcess& process_;
};

SimulatedProcess::SimulatedProcess(EngineConfig config, ProcessResources resources)
    : node_(resources.node),
      event_loop_(resources.event_loop),
      network_(resources.network),
      now_(event_loop_.get_time()),
      deadline_(now_),
      endpoint_(node_, now_, network_, *this),
      job_runner_(now_, resources.max_job_delay, resources.seed),
      transport_(std::make_unique<SignatureMeter>(std::move(resources.transport), *this)) {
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
  event_loop_.wake_node(node_, now_);
}

TimePoint SimulatedProcess::run_until(TimePoint end_time) {
  if (is_paused_) return kNoDeadline;
  now_ = std::max(now_, event_loop_.get_time());
  for (const Request& request : std::exchange(requests_, {})) {
    request(now_);
    deadline_ = now_;
  }
  while (true) {
    const TimePoint event_time = std::min({deadline_, job_runner_.get_next_completion_time(),
                                           network_.find_next_delivery_time(node_, end_time)});
    const TimePoint start_time = std::max(now_, event_time);
    if (start_time >= end_time) return start_time;
    now_ = start_time;
    charge_cpu_time(kLoopIterationCost);
    job_runner_.complete_elapsed_jobs();
    receive_packets(end_time);
    produce_output();
  }
}

void SimulatedProcess::post_request(Request request) {
  requests_.push_back(std::move(request));
  event_loop_.wake_node(node_, event_loop_.get_time());
}

void SimulatedProcess::set_paused(bool is_paused) {
  is_paused_ = is_paused;
  resume_time_ = event_loop_.get_time();
  buffered_packet_count_ = 0;
  event_loop_.wake_node(node_, resume_time_);
}

void SimulatedProcess::handle_link_up(LinkId link_id, const PeerInfo& peer) {
  engine_->handle_link_up(now_, link_id, peer);
}

void SimulatedProcess::handle_link_down(LinkId link_id) {
  engine_->handle_link_down(now_, link_id);
}

void SimulatedProcess::handle_packet(TimePoint arrival_time, LinkId link_id, ByteSpan packet) {
  try {
    transport_->handle_packet(now_, arrival_time, link_id, packet);
  } catch (const InputError& error) {
    engine_->handle_faulty_packet(now_, link_id, error.what());
  }
}

void SimulatedProcess::charge_cpu_time(Duration cost) {
  now_ += cost;
  thread_cpu_time_ += cost;
}

void SimulatedProcess::receive_packets(TimePoint end_time) {
  const TimePoint read_time = std::min(now_, end_time);
  for (std::size_t count = 0; count < kReceiveBatchSize; ++count) {
    if (network_.find_next_delivery_time(node_, end_time) >= read_time) return;
    const Delivery delivery = network_.pop_delivery(node_);
    if (delivery.time < resume_time_ && ++buffered_packet_count_ > kSocketBufferPacketCount) {
      continue;
    }
    charge_cpu_time(kPacketReceiveCost);
    endpoint_.handle_delivery(delivery);
  }
}

void SimulatedProcess::produce_output() {
  const TimePoint start_time = now_;
  if (engine_->get_next_deadline() <= now_) engine_->handle_timeout(now_);
  while (transport_->poll_packet(now_, packet_)) {
    charge_cpu_time(kPacketSendCost);
    endpoint_.send_packet(packet_);
  }
  const TimePoint engine_deadline = engine_->get_next_deadline();
  deadline_ = std::min(engine_deadline, transport_->get_next_deadline());
  expired_deadline_count_ = deadline_ <= start_time ? expired_deadline_count_ + 1 : 0;
  if (expired_deadline_count_ > kMaxExpiredDeadlineCount) {
    throw std::logic_error(fmt::format("the {}'s deadline remains expired after {} iterations",
                                       deadline_ == engine_deadline ? "engine" : "transport",
                                       kMaxExpiredDeadlineCount));
  }
  if (deadline_ > now_ && deadline_ != kNoDeadline) deadline_ += kTimerLatency;
}

}  // namespace blockrelay::testnet
