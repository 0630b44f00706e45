// The contents of a scenario file. docs/testnet.md describes each key.
#pragma once

#include <array>
#include <optional>
#include <string>
#include <vector>

#include "testnet/network/network_model.h"

namespace blockrelay::testnet {

/// The bounds of a uniform distribution, both inclusive.
template <typename Value>
struct Range {
  Value minimum{};
  Value maximum{};
  bool operator==(const Range&) const = default;
};

enum class RttModel { kUniform, kRegions, kSites, kCities };
enum class TransactionSizes { kLognormal, kFixed, kPareto };
enum class ProducerSelection { kZipf, kUniform, kSlowestUplink, kMedianUplink };
enum class DraftUse { kPrefix, kReordered, kUnused };
enum class TransactionOrder { kRandom, kSorted };
enum class PublishFormat { kList, kHandles };
enum class FaultSelection { kRandom, kProducerPeers, kFastestUplink, kProducer };
enum class FaultKind {
  kKill,
  kWipe,
  kPause,
  kPartition,
  kCorruptSymbols,
  kWithhold,
  kFalseClaims,
  kFlood
};

constexpr std::array<std::string_view, 8> kFaultKindNames = {
    "kill", "wipe", "pause", "partition", "corrupt_symbols", "withhold", "false_claims", "flood"};

constexpr std::array<std::string_view, 3> kPartitionDirectionNames = {"both", "outbound",
                                                                      "inbound"};

/// How the nodes of a false_claims fault lie. With kMixed, pairs of them use the others in turn.
enum class ClaimStrategy { kMixed, kEverything, kAttract, kUnderstate, kTrickle };
constexpr std::array<std::string_view, 5> kClaimStrategyNames = {"mixed", "everything", "attract",
                                                                 "understate", "trickle"};

/// Each node's loopback address has 16 bits for its index.
constexpr std::size_t kMaxNodeCount = 60'000;

std::size_t get_max_transaction_bytes(TransactionSizes sizes);

constexpr std::string_view get_fault_name(FaultKind kind) {
  return kFaultKindNames[static_cast<std::size_t>(kind)];
}

/// Returns whether nodes with this fault keep running but violate the protocol.
constexpr bool is_misbehavior(FaultKind kind) { return kind >= FaultKind::kCorruptSymbols; }

/// Returns whether peers can prove this fault. Withholding is indistinguishable from packet loss.
constexpr bool can_cause_ban(FaultKind kind) {
  return is_misbehavior(kind) && kind != FaultKind::kWithhold;
}

struct DiscoverySettings {
  std::size_t seed_count = 1;
  double start_interval_ms = 20;
  double formation_s = 120;
  double unreachable_percent = 0;
  /// These three are shares of the unreachable nodes.
  double symmetric_nat_percent = 16;
  double unfiltered_nat_percent = 0;
  double port_mapping_percent = 0;
  double udp_blocked_percent = 0;
  Range<double> nat_timeout_s{30, 120};
  /// If absent, each node has its own.
  std::optional<std::size_t> subnet_count;

  Duration get_start_delay(NodeIndex node) const {
    return from_seconds(node * start_interval_ms / 1e3);
  }
  bool operator==(const DiscoverySettings&) const = default;
};

struct ChurnSettings {
  double percent_per_minute = 0;
  Range<double> downtime_s{15, 15};
  double new_identity_percent = 50;
  double rebinding_percent_per_minute = 0;
  bool operator==(const ChurnSettings&) const = default;
};

/// Rates are unscaled.
struct NetworkSettings {
  std::size_t node_count = 32;
  Range<std::size_t> peer_count{8, 12};
  Range<double> uplink_mbps{50, 200};
  Range<double> downlink_factor{4, 4};
  Range<double> queue_ms{100, 100};
  Range<double> rtt_ms{20, 250};
  RttModel rtt_model = RttModel::kUniform;
  std::size_t region_count = 6;
  Range<double> loss_percent{0, 0};
  double loss_burst_length = 1;
  double background_mbps = 0;
  Range<double> jitter_ms{0, 0};
  std::size_t scale = 1;
  double duplication_percent = 0;
  bool jitter_reorders = true;
  Range<double> burst_bytes{0, 0};
  Range<double> wakeup_delay_ms{0, 0};
  /// These three are shares of the nodes.
  double symmetric_percent = 0;
  double tcp_flow_percent = 0;
  double fair_queueing_percent = 0;
  /// If positive, equal groups of nodes have this many evenly spaced uplink rates.
  std::size_t uplink_step_count = 0;
  /// If not empty, replaces the random graph.
  std::string links_file;
  /// If present, the nodes form the graph themselves.
  std::optional<DiscoverySettings> discovery;
  bool operator==(const NetworkSettings&) const = default;
};

/// Each node's hardware. An absent value leaves the host's or the simulator's own.
struct MachineSettings {
  std::optional<std::size_t> core_count;
  std::size_t busy_thread_count = 0;
  std::optional<Range<double>> disk_mb_per_s;
  bool operator==(const MachineSettings&) const = default;
};

/// Sizes and rates are unscaled.
struct WorkloadSettings {
  std::size_t block_count = 5;
  double block_interval_s = 5;
  std::vector<double> block_intervals_s;
  std::size_t block_bytes = 32'000'000;
  std::size_t transaction_count = 150'000;
  TransactionSizes transaction_sizes = TransactionSizes::kLognormal;
  std::string transactions_file;
  Range<double> miss_percent{5, 5};
  double shared_miss_fraction = 0.5;
  double private_fraction = 0.5;
  double cold_node_percent = 0;
  double pool_extra_factor = 1;
  double pool_insertions_per_s = 0;
  std::size_t producer_count = 8;
  ProducerSelection producer_selection = ProducerSelection::kZipf;
  /// If absent, nobody drafts.
  std::optional<double> draft_lead_s;
  DraftUse draft_use = DraftUse::kPrefix;
  double max_draft_percent = 100;
  std::size_t drafting_producer_count = 1;
  PublishFormat publish_format = PublishFormat::kList;
  bool open_loop = false;
  TransactionOrder transaction_order = TransactionOrder::kRandom;
  std::optional<double> producer_notice_s;
  bool resends_pool = false;
  bool operator==(const WorkloadSettings&) const = default;
};

struct ForkSettings {
  std::size_t block = 1;
  std::size_t competitor_count = 2;
  double offset_ms = 0;
  double overlap_percent = 90;
  bool across_partition = false;
  bool operator==(const ForkSettings&) const = default;
};

struct FaultSettings {
  FaultKind kind = FaultKind::kKill;
  double node_percent = 10;
  FaultSelection selection = FaultSelection::kRandom;
  std::size_t block = 1;
  double offset_ms = 150;
  std::optional<double> duration_s;
  PartitionDirection direction = PartitionDirection::kBoth;
  /// If positive, replaces node_percent.
  std::size_t node_count = 0;
  ClaimStrategy strategy = ClaimStrategy::kMixed;
  bool operator==(const FaultSettings&) const = default;
};

struct Scenario {
  std::uint64_t seed = 1;
  NetworkSettings network;
  MachineSettings machine;
  WorkloadSettings workload;
  std::vector<ForkSettings> forks;
  std::vector<FaultSettings> faults;
  ChurnSettings churn;
  bool operator==(const Scenario&) const = default;
};

/// Each override is KEY=VALUE, such as "network.node_count=200" or "fault.0.kind=pause". An unknown
/// key or an invalid value throws an InputError that names the file, the line and the key.
Scenario load_scenario(const std::string& path, const std::vector<std::string>& overrides = {});
/// The same for the contents of the file at path.
Scenario parse_scenario(std::string_view text, const std::string& path,
                        const std::vector<std::string>& overrides = {});

}  // namespace blockrelay::testnet
