// The settings of a Relay. docs/configuration.md describes the options of the same names.
#pragma once

#include "base/logger.h"
#include "engine/block_store.h"
#include "fec/codec.h"
#include "peers/peer_address.h"

namespace blockrelay {

struct RelayConfig {
  /// Must have the keys from create_node_keys.
  std::string data_directory;
  HostPort listen{"0.0.0.0", 7340};
  std::string chain = "blockrelay";
  std::vector<PeerAddress> peers;
  std::vector<PublicKey> producers;
  std::optional<std::string> producer_key_path;
  bool is_discovery_enabled = true;
  std::optional<BlockReference> checkpoint;
  std::size_t max_pool_bytes = 1 << 30;
  std::optional<double> max_upload_mbps;
  CodeKind code{};
  /// Without a sink, nothing is logged.
  LogSink log_sink;
  LogSeverity log_level = LogSeverity::kInfo;
};

}  // namespace blockrelay
