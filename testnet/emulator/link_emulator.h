// Applies the link model to real UDP packets on the loopback interface.
#pragma once

#include <map>
#include <memory>
#include <string>

#include "testnet/emulator/payload_pool.h"
#include "testnet/hosts/host_mesh.h"
#include "testnet/network/single_writer_counter.h"

namespace blockrelay::testnet {

struct EmulatorOptions {
  std::size_t thread_count = 1;
  /// The shortest one-way delay of any path. Sockets are read at least twice within it.
  Duration min_path_delay = 10ms;
  /// A thread wakes at most this often, so a packet is released up to this late. At most 2 ms.
  Duration min_sleep_interval = 100us;
  /// If set, the emulator serves only this host's nodes. It must outlive the emulator.
  HostMesh* mesh = nullptr;
  /// Memory for packets in flight that is made resident at the start.
  std::size_t initial_buffer_bytes = 0;
};

struct EmulatorStatistics {
  Duration cpu_time{};
  /// Maps an upper bound to the number of packets that were released that long after their time.
  std::map<Duration, std::uint64_t> lateness_counts;
};

/// Node n binds any port of get_node_host(n), and can receive once it has sent a packet. The model
/// is given the kernel's timestamp of each packet, so a late emulator delays only the release of a
/// packet and never lengthens a queue. The source's host applies the uplink and the path, and the
/// destination's host the downlink, so the transfer between hosts takes place during the path's
/// delay. journal/link-emulator.md explains the design.
class LinkEmulator {
 public:
  /// Starts the threads.
  LinkEmulator(const NetworkConfig& config, const EmulatorOptions& options);
  ~LinkEmulator();

  /// Returns the port at which node reaches the get_node_host of any other node.
  std::uint16_t get_gateway_port(NodeIndex node) const;
  /// With 0, the node's next packet sets the port. Packets from its other ports are dropped.
  void set_node_port(NodeIndex node, std::uint16_t port) { node_ports_[node] = port; }
  NetworkModel& get_model();
  /// Unlike the model's delivered_bytes, excludes the packets that are still in node's downlink.
  std::uint64_t get_released_bytes(NodeIndex node) const {
    return released_bytes_[node].get_value();
  }
  /// Rethrows the error of a thread that has failed.
  EmulatorStatistics get_statistics() const;

 private:
  class Shard;

  struct Route {
    HostIndex host = 0;
    std::size_t shard_index = 0;
    std::size_t socket_index = 0;
  };

  void receive_batch(ByteSpan batch);

  HostMesh* mesh_;
  HostShare share_;
  PayloadPool payload_pool_;
  NetworkModel model_;
  std::vector<std::atomic<std::uint16_t>> node_ports_;
  /// One element per node.
  std::vector<Route> routes_;
  std::vector<SingleWriterCounter> released_bytes_;
  std::vector<std::unique_ptr<Shard>> shards_;
};

}  // namespace blockrelay::testnet
