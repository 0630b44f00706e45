#include "testnet/emulator/link_emulator.h"

#include <poll.h>
#include <pthread.h>
#include <sys/prctl.h>

#include <algorithm>
#include <cmath>
#include <deque>
#include <mutex>
#include <thread>

#include "testnet/emulator/gateway_socket.h"
#include "testnet/emulator/posix_clock.h"
#include "testnet/network/single_writer_counter.h"

namespace blockrelay::testnet {
namespace {

constexpr Duration kMaxSleepInterval = 2ms;
/// A socket takes as many nodes as can send at full rate for this long without overflowing it.
constexpr Duration kBufferedTime = 100ms;
/// The kernel charges a full packet at about twice its size.
constexpr double kBufferOverheadFactor = 2;
/// Lateness bucket i ends at 2^(i / kBucketsPerOctave) microseconds.
constexpr std::size_t kBucketsPerOctave = 8;
constexpr std::size_t kLatenessBucketCount = 25 * kBucketsPerOctave;

}  // namespace

/// Orders packets by their time.
class PacketHeap {
 public:
  TimePoint get_next_time() const { return packets_.empty() ? kNoDeadline : packets_.front().time; }

  void push_packet(Packet packet) {
    packets_.push_back(std::move(packet));
    std::ranges::push_heap(packets_, std::greater(), &Packet::time);
  }

  Packet pop_packet() {
    std::ranges::pop_heap(packets_, std::greater(), &Packet::time);
    Packet packet = std::move(packets_.back());
    packets_.pop_back();
    return packet;
  }

 private:
  std::vector<Packet> packets_;
};

/// One thread, which owns the sockets, uplinks and downlinks of a range of nodes.
class LinkEmulator::Shard {
 public:
  Shard(LinkEmulator& emulator, const EmulatorOptions& options)
      : emulator_(emulator),
        min_sleep_interval_(options.min_sleep_interval),
        max_sleep_interval_(
            std::clamp(options.min_path_delay / 3, min_sleep_interval_, kMaxSleepInterval)),
        outboxes_(options.thread_count) {}

  /// Returns the index of the socket for one more node.
  std::size_t add_node(double uplink_rate) {
    const double bytes = kBufferOverheadFactor * uplink_rate * to_seconds(kBufferedTime);
    if (bytes > unused_buffer_bytes_) {
      unused_buffer_bytes_ = sockets_.emplace_back().get_receive_buffer_bytes();
      poll_entries_.push_back({.fd = sockets_.back().get_descriptor(), .events = POLLIN});
      due_packets_.emplace_back();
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
  void run_loop(const std::stop_token& stop_token) {
    prctl(PR_SET_NAME, "emulator");
    prctl(PR_SET_TIMERSLACK, 1UL);
    while (!stop_token.stop_requested()) {
      const TimePoint start = std::chrono::steady_clock::now();
      apply_uplinks();
      exchange_packets();
      const TimePoint now = std::chrono::steady_clock::now();
      apply_downlinks(now);
      release_packets(now);
      const TimePoint next_time = std::min(arrivals_.get_next_time(), deliveries_.get_next_time());
      std::this_thread::sleep_until(
          std::clamp(next_time, start + min_sleep_interval_, start + max_sleep_interval_));
    }
  }

  void apply_uplinks() {
    if (poll(poll_entries_.data(), poll_entries_.size(), /*timeout=*/0) <= 0) return;
    for (std::size_t index = 0; index < sockets_.size(); ++index) {
      if (poll_entries_[index].revents == 0) continue;
      sockets_[index].receive_packets(emulator_.node_ports_, batch_);
    }
    for (Packet& packet : batch_) {
      const Transmission transmission = emulator_.model_.send_packet(
          packet.time, packet.source, packet.destination, packet.payload.size());
      std::vector<Packet>& outbox = outboxes_[emulator_.routes_[packet.destination].shard_index];
      if (transmission.duplicate_arrival_time) {
        outbox.emplace_back(packet).time = *transmission.duplicate_arrival_time;
      }
      if (transmission.arrival_time) {
        outbox.emplace_back(std::move(packet)).time = *transmission.arrival_time;
      }
    }
    batch_.clear();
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
    for (Packet& packet : batch_) arrivals_.push_packet(std::move(packet));
    batch_.clear();
  }

  void apply_downlinks(TimePoint now) {
    while (arrivals_.get_next_time() <= now) {
      Packet packet = arrivals_.pop_packet();
      const std::optional<TimePoint> delivery_time = emulator_.model_.receive_packet(
          packet.time, packet.source, packet.destination, packet.payload.size());
      if (!delivery_time) continue;
      packet.time = *delivery_time;
      deliveries_.push_packet(std::move(packet));
    }
  }

  void release_packets(TimePoint now) {
    while (deliveries_.get_next_time() <= now) {
      Packet packet = deliveries_.pop_packet();
      due_packets_[emulator_.routes_[packet.destination].socket_index].push_back(std::move(packet));
    }
    for (std::size_t index = 0; index < sockets_.size(); ++index) {
      std::vector<Packet>& packets = due_packets_[index];
      if (packets.empty()) continue;
      std::ranges::sort(packets, {}, [](const Packet& packet) {
        return std::tuple(packet.destination, packet.source, packet.time);
      });
      sockets_[index].send_packets(emulator_.node_ports_, packets);
      const TimePoint release_time = std::chrono::steady_clock::now();
      for (const Packet& packet : packets) record_lateness(release_time - packet.time);
      packets.clear();
    }
  }

  void record_lateness(Duration lateness) {
    const double octave = std::log2(std::max(1.0, 1e6 * to_seconds(lateness)));
    const auto index = static_cast<std::size_t>(std::ceil(kBucketsPerOctave * octave));
    lateness_counts_[std::min(index, kLatenessBucketCount - 1)].add_value(1);
  }

  LinkEmulator& emulator_;
  Duration min_sleep_interval_;
  Duration max_sleep_interval_;
  /// These three are parallel.
  std::deque<GatewaySocket> sockets_;
  std::vector<pollfd> poll_entries_;
  std::vector<std::vector<Packet>> due_packets_;
  double unused_buffer_bytes_ = 0;

  /// Empty between the steps of the loop.
  std::vector<Packet> batch_;
  /// One per shard.
  std::vector<std::vector<Packet>> outboxes_;
  PacketHeap arrivals_;
  PacketHeap deliveries_;
  std::array<SingleWriterCounter, kLatenessBucketCount> lateness_counts_;

  /// Guards inbox_ and error_.
  std::mutex mutex_;
  std::vector<Packet> inbox_;
  std::exception_ptr error_;
  clockid_t cpu_clock_{};
  std::jthread thread_;
};

LinkEmulator::LinkEmulator(const NetworkConfig& config, const EmulatorOptions& options)
    : model_(config), node_ports_(config.nodes.size()) {
  while (shards_.size() < options.thread_count) {
    shards_.push_back(std::make_unique<Shard>(*this, options));
  }
  for (const AccessLink& rates : config.nodes) {
    const std::size_t shard_index = routes_.size() * shards_.size() / config.nodes.size();
    routes_.push_back({shard_index, shards_[shard_index]->add_node(rates.uplink_rate)});
  }
  for (const auto& shard : shards_) shard->start_thread();
}

LinkEmulator::~LinkEmulator() {
  for (const auto& shard : shards_) shard->stop_thread();
}

std::uint16_t LinkEmulator::get_gateway_port(NodeIndex node) const {
  return shards_[routes_[node].shard_index]->get_port(routes_[node].socket_index);
}

NetworkModel& LinkEmulator::get_model() { return model_; }

EmulatorStatistics LinkEmulator::get_statistics() const {
  EmulatorStatistics statistics;
  for (const auto& shard : shards_) shard->add_statistics_to(statistics);
  return statistics;
}

}  // namespace blockrelay::testnet
