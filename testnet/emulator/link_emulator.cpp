#include "testnet/emulator/link_emulator.h"

#include <poll.h>
#include <pthread.h>
#include <sys/prctl.h>

#include <algorithm>
#include <cmath>
#include <deque>
#include <mutex>
#include <thread>

#include "base/time_slice.h"
#include "testnet/emulator/gateway_socket.h"
#include "testnet/emulator/posix_clock.h"
#include "testnet/emulator/tcp_gateway.h"
#include "testnet/emulator/timing_wheel.h"
#include "testnet/hosts/time_encoding.h"

namespace blockrelay::testnet {
namespace {

constexpr Duration kMaxSleepInterval = 2ms;
/// A socket takes as many nodes as can send at full rate for this long without overflowing it.
constexpr Duration kBufferedTime = 100ms;
/// The kernel charges a full packet at about twice its size.
constexpr double kBufferOverheadFactor = 2;
/// A packet waits for others to the same host for this fraction of its remaining delay. A longer
/// wait gives larger batches, and leaves less time for the transfer.
constexpr int kBatchDelayDivisor = 6;
/// Lateness bucket i ends at 2^(i / kBucketsPerOctave) microseconds.
constexpr std::size_t kBucketsPerOctave = 8;
constexpr std::size_t kLatenessBucketCount = 25 * kBucketsPerOctave;

}  // namespace

/// One thread, which owns the sockets, uplinks and downlinks of a range of nodes.
class LinkEmulator::Shard {
 public:
  Shard(LinkEmulator& emulator, const EmulatorOptions& options)
      : emulator_(emulator),
        payloads_(emulator.payload_pool_),
        min_sleep_interval_(options.min_sleep_interval),
        max_sleep_interval_(
            std::clamp(options.min_path_delay / 3, min_sleep_interval_, kMaxSleepInterval)),
        outboxes_(options.thread_count),
        remote_batches_(emulator.share_.host_count) {}

  /// Returns the index of the socket for one more node.
  std::size_t add_node(double uplink_rate, SharedPort& shared_port) {
    const double bytes = kBufferOverheadFactor * uplink_rate * to_seconds(kBufferedTime);
    const NatModel* const nats = emulator_.model_.get_nat_model();
    if (bytes > unused_buffer_bytes_ && (!nats || sockets_.empty())) {
      unused_buffer_bytes_ = sockets_.emplace_back(nats, shared_port).get_receive_buffer_bytes();
      poll_entries_.push_back({.fd = sockets_.back().get_descriptor(), .events = POLLIN});
      due_packets_.emplace_back();
      if (nats) tcp_gateway_.emplace(*nats, shared_port);
    }
    unused_buffer_bytes_ -= bytes;
    return sockets_.size() - 1;
  }

  std::uint16_t get_port(std::size_t socket_index) const {
    return sockets_[socket_index].get_port();
  }

  void start_thread() {
    thread_ = std::jthread([this](const std::stop_token& stop_token) {
      try {
        run_loop(stop_token);
      } catch (const std::exception&) {
        const std::lock_guard lock(mutex_);
        error_ = std::current_exception();
      }
    });
    pthread_getcpuclockid(thread_.native_handle(), &cpu_clock_);
  }

  void stop_thread() { thread_ = {}; }

  void add_arrivals(std::vector<Packet>& packets) {
    const std::lock_guard lock(mutex_);
    std::ranges::move(packets, std::back_inserter(inbox_));
  }

  void add_statistics_to(EmulatorStatistics& statistics) {
    if (const std::lock_guard lock(mutex_); error_) std::rethrow_exception(error_);
    statistics.cpu_time += read_cpu_clock(cpu_clock_);
    for (std::size_t index = 0; index < kLatenessBucketCount; ++index) {
      const std::uint64_t count = lateness_counts_[index].get_value();
      const double upper_bound_us = std::exp2(static_cast<double>(index) / kBucketsPerOctave);
      if (count > 0) statistics.lateness_counts[from_seconds(upper_bound_us / 1e6)] += count;
    }
  }

 private:
  struct RemoteBatch {
    Bytes bytes;
    TimePoint first_arrival_time = kNoDeadline;
  };

  void run_loop(const std::stop_token& stop_token) {
    prctl(PR_SET_NAME, "emulator");
    prctl(PR_SET_TIMERSLACK, 1UL);
    set_time_slice(TimeSlice::kShort);
    while (!stop_token.stop_requested()) {
      const TimePoint start = std::chrono::steady_clock::now();
      if (emulator_.share_.host_count > 1)
        clock_offset_ = emulator_.mesh_->get_clock().get_offset(start);
      apply_uplinks();
      send_remote_batches(start);
      exchange_packets();
      const TimePoint now = std::chrono::steady_clock::now();
      apply_downlinks(now);
      release_packets(now);
      const TimePoint next_time =
          arrivals_.find_next_time(deliveries_.find_next_time(start + max_sleep_interval_));
      std::this_thread::sleep_until(std::max(next_time, start + min_sleep_interval_));
    }
  }

  void apply_uplinks() {
    poll(poll_entries_.data(), poll_entries_.size(), /*timeout=*/0);
    for (std::size_t index = 0; index < sockets_.size(); ++index) {
      if (poll_entries_[index].revents == 0) continue;
      sockets_[index].receive_packets(emulator_.node_ports_, payloads_, batch_);
    }
    if (tcp_gateway_)
      tcp_gateway_->receive_packets(emulator_.node_ports_.size(), payloads_, batch_);
    for (Packet& packet : batch_) {
      if (NatModel* const nats = emulator_.model_.get_nat_model()) {
        BLOCKRELAY_CHECK(emulator_.shards_[emulator_.routes_[packet.source].shard_index].get() ==
                         this);
        const auto port = nats->translate_packet(
            packet.time, packet.source,
            {packet.destination, packet.destination_port, packet.is_tcp}, packet.ttl);
        if (!port) continue;
        packet.source_port = *port;
      }
      const Transmission transmission = std::invoke(
          packet.is_tcp ? &NetworkModel::send_tcp_record : &NetworkModel::send_packet,
          emulator_.model_, packet.time, packet.source, packet.destination, packet.payload.size());
      if (transmission.duplicate_arrival_time) {
        route_packet({{},
                      packet.source,
                      packet.destination,
                      payloads_.copy_payload(packet.payload),
                      packet.source_port,
                      packet.destination_port},
                     *transmission.duplicate_arrival_time);
      }
      if (transmission.arrival_time) {
        route_packet(std::move(packet), *transmission.arrival_time);
      }
    }
    batch_.clear();
  }

  void route_packet(Packet packet, TimePoint arrival_time) {
    const Route& route = emulator_.routes_[packet.destination];
    if (route.host == emulator_.share_.host_index) {
      outboxes_[route.shard_index].emplace_back(std::move(packet)).time = arrival_time;
      return;
    }
    RemoteBatch& batch = remote_batches_[route.host];
    batch.first_arrival_time = std::min(batch.first_arrival_time, arrival_time);
    WireWriter writer(batch.bytes);
    write_time(writer, arrival_time + clock_offset_);
    writer.write_varint(packet.source);
    writer.write_varint(packet.destination);
    writer.write_varint(packet.payload.size());
    writer.write_bytes(packet.payload);
    payloads_.release_payload(std::move(packet.payload));
  }

  void send_remote_batches(TimePoint now) {
    for (HostIndex host = 0; host < remote_batches_.size(); ++host) {
      RemoteBatch& batch = remote_batches_[host];
      if (batch.bytes.empty()) continue;
      const Duration remaining_delay = std::exchange(batch.first_arrival_time, kNoDeadline) - now;
      emulator_.mesh_->send_packets(host, batch.bytes, now + remaining_delay / kBatchDelayDivisor);
      batch.bytes.clear();
    }
  }

  /// No thread needs to be woken: every path's delay outlasts the sleep of both of its threads.
  void exchange_packets() {
    for (std::size_t index = 0; index < outboxes_.size(); ++index) {
      if (outboxes_[index].empty()) continue;
      Shard& shard = *emulator_.shards_[index];
      // The owner of the lock may have been preempted, so a failed attempt is repeated next time.
      if (const std::unique_lock lock(shard.mutex_, std::try_to_lock); lock) {
        std::ranges::move(outboxes_[index], std::back_inserter(shard.inbox_));
        outboxes_[index].clear();
      }
    }
    if (const std::unique_lock lock(mutex_, std::try_to_lock); lock) batch_.swap(inbox_);
    for (Packet& packet : batch_) arrivals_.add_packet(std::move(packet));
    batch_.clear();
  }

  void apply_downlinks(TimePoint now) {
    arrivals_.take_due_packets(now, batch_);
    for (Packet& packet : batch_) {
      NatModel* const nats = emulator_.model_.get_nat_model();
      if (nats &&
          !nats->admit_packet(packet.time, {packet.source, packet.source_port, packet.is_tcp},
                              {packet.destination, packet.destination_port})) {
        continue;
      }
      const std::optional<TimePoint> delivery_time = emulator_.model_.receive_packet(
          packet.time, packet.source, packet.destination, packet.payload.size());
      if (!delivery_time) continue;
      packet.time = *delivery_time;
      deliveries_.add_packet(std::move(packet));
    }
  }

  void release_packets(TimePoint now) {
    deliveries_.take_due_packets(now, batch_);
    for (Packet& packet : batch_) {
      if (packet.is_tcp) {
        tcp_gateway_->send_packet(packet, emulator_.node_ports_[packet.destination]);
        finish_packet(now, packet);
        continue;
      }
      due_packets_[emulator_.routes_[packet.destination].socket_index].push_back(std::move(packet));
    }
    batch_.clear();
    for (std::size_t index = 0; index < sockets_.size(); ++index) {
      std::vector<Packet>& packets = due_packets_[index];
      if (packets.empty()) continue;
      std::ranges::sort(packets, {}, [](const Packet& packet) {
        return std::tuple(packet.destination, packet.source, packet.time);
      });
      sockets_[index].send_packets(emulator_.node_ports_, packets);
      const TimePoint release_time = std::chrono::steady_clock::now();
      for (Packet& packet : packets) finish_packet(release_time, packet);
      packets.clear();
    }
  }

  void finish_packet(TimePoint release_time, Packet& packet) {
    record_lateness(release_time - packet.time);
    emulator_.released_bytes_[packet.destination].add_value(packet.payload.size() +
                                                            kPacketHeaderBytes);
    payloads_.release_payload(std::move(packet.payload));
  }

  void record_lateness(Duration lateness) {
    const double octave = std::log2(std::max(1.0, 1e6 * to_seconds(lateness)));
    const auto index = static_cast<std::size_t>(std::ceil(kBucketsPerOctave * octave));
    lateness_counts_[std::min(index, kLatenessBucketCount - 1)].add_value(1);
  }

  LinkEmulator& emulator_;
  PayloadPool::Cache payloads_;
  Duration min_sleep_interval_;
  Duration max_sleep_interval_;
  /// These three are parallel.
  std::deque<GatewaySocket> sockets_;
  std::vector<pollfd> poll_entries_;
  std::vector<std::vector<Packet>> due_packets_;
  double unused_buffer_bytes_ = 0;
  /// Present with NATs.
  std::optional<TcpGateway> tcp_gateway_;

  /// Empty between the steps of the loop.
  std::vector<Packet> batch_;
  /// One per shard.
  std::vector<std::vector<Packet>> outboxes_;
  /// One per host.
  std::vector<RemoteBatch> remote_batches_;
  Duration clock_offset_{};
  TimingWheel arrivals_;
  TimingWheel deliveries_;
  std::array<SingleWriterCounter, kLatenessBucketCount> lateness_counts_;

  /// Guards inbox_ and error_.
  std::mutex mutex_;
  std::vector<Packet> inbox_;
  std::exception_ptr error_;
  clockid_t cpu_clock_{};
  std::jthread thread_;
};

LinkEmulator::LinkEmulator(const NetworkConfig& config, const EmulatorOptions& options)
    : mesh_(options.mesh),
      share_(mesh_ ? mesh_->get_share() : HostShare()),
      payload_pool_(options.initial_buffer_bytes),
      model_(config),
      node_ports_(config.nodes.size()),
      released_bytes_(config.nodes.size()) {
  BLOCKRELAY_CHECK(config.nats.empty() ||
                   (share_.host_count == 1 && options.thread_count <= config.nodes.size() &&
                    config.nat_port_count <= kEmulatedPortCount));
  while (shards_.size() < options.thread_count) {
    shards_.push_back(std::make_unique<Shard>(*this, options));
  }
  const std::size_t node_count = config.nodes.size();
  for (NodeIndex node = 0; node < node_count; ++node)
    routes_.push_back({share_.find_host(node, node_count)});
  const std::vector<NodeIndex> local_nodes = share_.list_nodes(node_count);
  SharedPort shared_port{.socket_count = static_cast<std::uint32_t>(shards_.size()),
                         .node_count = static_cast<std::uint32_t>(node_count)};
  for (const NodeIndex node : local_nodes) {
    Route& route = routes_[node];
    route.shard_index = (node - local_nodes.front()) * shards_.size() / local_nodes.size();
    route.socket_index =
        shards_[route.shard_index]->add_node(config.nodes[node].uplink_rate, shared_port);
  }
  for (const auto& shard : shards_) shard->start_thread();
  if (mesh_) mesh_->set_packet_handler(std::bind_front(&LinkEmulator::receive_batch, this));
}

LinkEmulator::~LinkEmulator() {
  if (mesh_) mesh_->set_packet_handler({});
  for (const auto& shard : shards_) shard->stop_thread();
}

std::uint16_t LinkEmulator::get_gateway_port(NodeIndex node) const {
  return shards_[routes_[node].shard_index]->get_port(routes_[node].socket_index);
}

void LinkEmulator::receive_batch(ByteSpan batch) {
  const Duration clock_offset = mesh_->get_clock().get_offset();
  std::vector<std::vector<Packet>> packets_by_shard(shards_.size());
  PayloadPool::Cache payloads(payload_pool_);
  for (WireReader reader(batch); !reader.is_empty();) {
    const TimePoint time = read_time(reader) - clock_offset;
    const NodeIndex source = reader.read_varint("source", routes_.size() - 1);
    const NodeIndex destination = reader.read_varint("destination", routes_.size() - 1);
    const ByteSpan payload = reader.read_bytes("payload", reader.read_varint("payload_bytes"));
    const Route& route = routes_[destination];
    check_range("destination_host", route.host, share_.host_index, share_.host_index);
    packets_by_shard[route.shard_index].push_back(
        {time, source, destination, payloads.copy_payload(payload)});
  }
  for (std::size_t index = 0; index < shards_.size(); ++index) {
    if (!packets_by_shard[index].empty()) shards_[index]->add_arrivals(packets_by_shard[index]);
  }
}

NetworkModel& LinkEmulator::get_model() { return model_; }

EmulatorStatistics LinkEmulator::get_statistics() const {
  EmulatorStatistics statistics;
  for (const auto& shard : shards_) shard->add_statistics_to(statistics);
  return statistics;
}

}  // namespace blockrelay::testnet
