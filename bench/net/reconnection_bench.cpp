// The time until two DTLS endpoints exchange packets again after faults, in virtual time.
#include <benchmark/benchmark.h>
#include <sys/time.h>

#include <algorithm>
#include <random>

#include "tests/support/records.h"
#include "tests/transport_support/event_queue.h"

namespace blockrelay {
namespace {

constexpr std::size_t kTrialCount = 500;
constexpr Duration kTimerResolution = 10ms;
/// These three repeat the schedule of a node that has a configured peer and a block to announce.
constexpr Duration kDialInterval = 400ms, kPingInterval = 200ms, kLinkTimeout = 10s;
/// The small datagrams that fit Linux's default receive buffer.
constexpr std::size_t kSocketDatagramCount = 256;

enum class Fault { kPartition, kPause, kRestart };

TimePoint virtual_time;

struct Process final : LinkListener {
  Process(const NodeKey& key, DtlsContext::DatagramSender send_datagram)
      : context(key, ProtocolOffer{}, std::move(send_datagram)) {}

  void handle_link_up(LinkId, const PeerInfo&) override {
    has_link = true;
    next_send_time = receive_time = virtual_time;
  }
  void handle_link_down(LinkId) override { has_link = false; }
  void handle_packets(TimePoint arrival_time, LinkId, std::span<const ByteSpan>) override {
    receive_time = virtual_time;
    packet_arrival_time = arrival_time;
  }

  void handle_timeout(const SocketAddress& peer_address, const NodeId& peer_id) {
    if (endpoint.get_next_deadline() <= virtual_time) endpoint.handle_timeout(virtual_time);
    if (has_link && virtual_time - receive_time >= kLinkTimeout) {
      endpoint.close_link(0);
      has_link = false;
    }
    if (virtual_time < next_send_time) return;
    next_send_time = virtual_time + (has_link ? kPingInterval : kDialInterval);
    if (has_link) return send_packet(*this, 0, Bytes{1});
    endpoint.dial_peer(virtual_time, peer_address, peer_id);
  }

  DtlsContext context;
  Logger logger;
  DtlsEndpoint endpoint{context, *this, logger, [](const auto& run, const auto& complete) {
                          run();
                          complete(std::chrono::steady_clock::now());
                        }};
  bool has_link = false, is_paused = false;
  TimePoint next_send_time, receive_time, packet_arrival_time;
  std::vector<std::pair<TimePoint, Bytes>> socket_queue;
};

/// Host i has the port i.
class HostPair : private TestEventQueue {
 public:
  HostPair(std::uint64_t seed, Duration rtt, bool is_impaired)
      : random_(seed), rtt_(rtt), is_impaired_(is_impaired) {
    for (const std::uint16_t host : {0, 1}) start_process(host);
    run_processes(3s);
  }

  /// Starts within four round trips, so it often interrupts the previous fault's handshake.
  void inject_fault(Fault fault) {
    run_processes(draw_duration(4 * rtt_));
    const std::uint16_t host = random_() % 2;
    is_partitioned_ = fault == Fault::kPartition;
    processes_[host]->is_paused = fault == Fault::kPause;
    if (fault == Fault::kRestart) processes_[host].reset();
    run_processes(draw_duration(std::array{1s, 10s, 60s}[random_() % 3]));
    if (fault == Fault::kRestart) start_process(host);
    is_partitioned_ = processes_[host]->is_paused = false;
  }

  Duration measure_recovery() {
    const TimePoint start_time = get_time();
    while (std::min(processes_[0]->packet_arrival_time, processes_[1]->packet_arrival_time) <=
           start_time) {
      run_processes(kTimerResolution);
    }
    return get_time() - start_time;
  }

 private:
  Duration draw_duration(Duration limit) { return Duration(random_() % limit.count()); }

  void start_process(std::uint16_t host) {
    processes_[host].emplace(keys_[host], [this](const NetworkPath& path, ByteSpan datagram) {
      if (is_impaired_ && random_() % 100 < 2) return;
      const Duration delay = rtt_ / 2 + (is_impaired_ ? draw_duration(5ms) : 0ms);
      schedule_event(get_time() + delay, [this, destination = path.remote_address.port,
                                          bytes = Bytes(datagram.begin(), datagram.end())] {
        auto& process = processes_[destination];
        if (is_partitioned_ || !process || process->socket_queue.size() == kSocketDatagramCount) {
          return;
        }
        process->socket_queue.emplace_back(get_time(), bytes);
        poll_process(destination);
      });
    });
  }

  void poll_process(std::uint16_t host) {
    auto& process = processes_[host];
    if (!process || process->is_paused) return;
    virtual_time = get_time();
    const std::uint16_t peer = 1 - host;
    const SocketAddress peer_address{.port = peer};
    for (const auto& [arrival_time, bytes] : std::exchange(process->socket_queue, {})) {
      process->endpoint.handle_datagram(virtual_time, arrival_time, {peer_address}, bytes);
    }
    process->handle_timeout(peer_address, node_ids_[peer]);
  }

  void run_processes(Duration duration) {
    for (; duration > 0s; duration -= kTimerResolution) {
      for (const std::uint16_t host : {0, 1}) poll_process(host);
      advance_time(kTimerResolution);
    }
  }

  std::mt19937_64 random_;
  Duration rtt_;
  /// Adds 2% loss and 5 ms of jitter.
  bool is_impaired_;
  bool is_partitioned_ = false;
  std::array<NodeKey, 2> keys_{generate_node_key(), generate_node_key()};
  std::array<NodeId, 2> node_ids_{compute_node_id(*keys_[0]), compute_node_id(*keys_[1])};
  std::array<std::optional<Process>, 2> processes_;
};

/// Without fault, each trial has three random faults in succession.
void measure_reconnection(benchmark::State& state, std::optional<Fault> fault) {
  std::vector<Duration> durations;
  std::mt19937_64 random(1);
  for (auto _ : state) {
    HostPair hosts(random(), state.range(0) * 1ms, state.range(1) != 0);
    for (int index = 0; index < (fault ? 1 : 3); ++index) {
      hosts.inject_fault(fault.value_or(static_cast<Fault>(random() % 3)));
    }
    durations.push_back(hosts.measure_recovery());
  }
  std::ranges::sort(durations);
  for (const std::size_t percent : {50, 90, 99, 100}) {
    state.counters["p" + std::to_string(percent) + "_ms"] =
        durations[(durations.size() - 1) * percent / 100] / 1ms;
  }
}

void configure_trials(benchmark::internal::Benchmark* trials) {
  trials->ArgNames({"rtt_ms", "impaired"})->ArgsProduct({{50, 250}, {0, 1}});
  trials->Iterations(kTrialCount)->Unit(benchmark::kMillisecond);
}

BENCHMARK_CAPTURE(measure_reconnection, partition, Fault::kPartition)->Apply(configure_trials);
BENCHMARK_CAPTURE(measure_reconnection, pause, Fault::kPause)->Apply(configure_trials);
BENCHMARK_CAPTURE(measure_reconnection, restart, Fault::kRestart)->Apply(configure_trials);
BENCHMARK_CAPTURE(measure_reconnection, three_faults, std::nullopt)->Apply(configure_trials);

}  // namespace
}  // namespace blockrelay

/// Replaces the clock of OpenSSL's retransmission timer in this program.
extern "C" int gettimeofday(timeval* time, void*) noexcept {
  using namespace std::chrono_literals;
  const auto elapsed_time = blockrelay::virtual_time.time_since_epoch();
  *time = {elapsed_time / 1s, elapsed_time % 1s / 1us};
  return 0;
}
