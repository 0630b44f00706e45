// What a run observes of its nodes and its host, in either mode.
#pragma once

#include <array>
#include <map>
#include <string>

#include "block/header.h"
#include "testnet/network/network_model.h"

namespace blockrelay::testnet {

/// The chain name of every testnet node.
constexpr std::string_view kChainName = "testnet";

constexpr unsigned kStatusOk = 200;
constexpr unsigned kStatusNotFound = 404;
constexpr unsigned kStatusConflict = 409;
constexpr unsigned kStatusGone = 410;

/// The outcome of a request. The simulator uses the status that the HTTP API would.
struct Reply {
  /// 0 if the node did not answer.
  unsigned status = 0;
  std::string error;

  bool is_success() const { return status / 100 == 2; }
};

struct PublishReply : Reply {
  /// Present on success.
  std::optional<SignedHeader> header;
};

struct DraftReply : Reply {
  /// Set by a creation.
  std::string draft_id;
  /// Set by an append.
  std::size_t transaction_count = 0;
};

struct ReadReply : Reply {
  /// This and the fields below are set on success.
  std::optional<SignedHeader> header;
  Hash list_sha256{};
  std::size_t list_bytes = 0;
};

struct NodeEvent {
  /// "held", "delivered", "invalid", or "pruned", whose height is its below_height.
  std::string type;
  std::string id;
  BlockId block_id{};
  BlockId parent_id{};
  std::uint64_t height = 0;
  bool operator==(const NodeEvent&) const = default;
};

/// Maps the upper bound of each bucket to the number of samples in that bucket alone.
using DurationCounts = std::map<Duration, std::uint64_t>;

struct BlockTrace {
  BlockId block_id{};
  /// When the block reached each stage on this node, on the cluster's clock. Any names may be used;
  /// the report orders stages by their median time.
  std::map<std::string, TimePoint> stage_times;
  std::uint64_t fetched_transaction_count = 0;
};

/// A node's own account since its last start. It never decides a time or a violation.
struct NodeStatistics {
  std::string simd_kernel;
  std::vector<BlockTrace> blocks;
  DurationCounts hop_delays;
  /// Sum over sent_symbol_count symbols of the wait for the node's pacer.
  Duration uplink_queue_time{};
  std::uint64_t sent_symbol_count = 0;
  /// Bytes per second.
  double estimated_uplink_rate = 0;
  std::vector<NodeIndex> banned_peers;
  /// Any further totals; the report sums each over the nodes.
  std::map<std::string, double> counters;
};

/// Totals since the cluster started. The simulator sets only node_cpu_time.
struct ResourceUsage {
  /// Sum over all nodes, including those that have been killed.
  Duration node_cpu_time{};
  Duration emulator_cpu_time{};
  /// Sums over all cores.
  Duration host_busy_time{};
  Duration host_total_time{};
  DurationCounts emulator_lateness;
  std::uint64_t socket_drop_count = 0;
};

/// One node's totals since its start, or their growth.
struct NodeUsage {
  /// Sums over the threads.
  double cpu_s = 0;
  double core_wait_s = 0;
  /// NaN if the disk's rate is unknown.
  double disk_s = 0;
  /// The driver sets these three.
  double elapsed_s = 0;
  double sent_bytes = 0;
  double received_bytes = 0;
};

inline constexpr std::array kNodeUsageFields = {&NodeUsage::cpu_s,      &NodeUsage::core_wait_s,
                                                &NodeUsage::disk_s,     &NodeUsage::elapsed_s,
                                                &NodeUsage::sent_bytes, &NodeUsage::received_bytes};

/// Figures of a whole run on real processes.
struct HostMeasurements {
  std::optional<std::uint64_t> peak_node_rss_bytes;
  std::optional<Duration> concurrent_save_time;
  /// Sums over the hosts. The other fields are maximums.
  std::size_t host_count = 1;
  std::size_t core_count = 0;
  /// Bounds the difference between any host's times and those of host 0.
  Duration clock_error{};
};

}  // namespace blockrelay::testnet
