// The settings of a Relay. docs/configuration.md describes the options of the same names.
#pragma once

#include "base/logger.h"
#include "index/growth_limiter.h"
#include "peers/peer_address.h"

namespace blockrelay {

struct RelayConfig {
  /// Must have the keys from create_node_keys.
  std::string data_directory;
  HostPort listen{"0.0.0.0", 7340};
  std::string chain = "blockrelay";
  std::vector<PeerAddress> peers;
  /// A node ID may be kAnyNodeId.
  std::vector<PeerAddress> seeds;
  std::vector<PublicKey> producers;
  std::optional<std::string> producer_key_path;
  bool is_discovery_enabled = true;
  bool is_private = false;
  /// The host must be an IP literal.
  std::optional<HostPort> advertised_address;
  std::optional<std::size_t> max_inbound_peer_count;
  std::optional<BlockReference> checkpoint;
  std::optional<std::uint64_t> retain_height_count;
  GrowthLimit growth_limit;
  std::optional<std::size_t> max_draft_bytes;
  std::size_t max_pool_bytes = 1 << 30;
  PoolLogMode pool_log_mode = PoolLogMode::kAuto;
  /// See create_stream_factory.
  bool uses_sorted_manifests = false;
  std::optional<double> max_upload_mbps;
  /// Without a sink, nothing is logged.
  LogSink log_sink;
  LogSeverity log_level = LogSeverity::kInfo;
};

}  // namespace blockrelay
