// Establishes one TCP connection between each pair of hosts.
#pragma once

#include <map>

#include "base/bytes.h"
#include "base/file_descriptor.h"
#include "testnet/hosts/host_share.h"

namespace blockrelay::testnet {

struct HostOptions {
  /// HOST:PORT of each host, or nothing for a run on one host.
  std::vector<std::string> addresses;
  HostIndex host_index = 0;
  /// If set, this host listens on it instead of the HOST of its own address.
  std::string listen_host;
  /// The hash of everything that must be equal on all hosts.
  std::array<std::uint8_t, 32> run_fingerprint{};
  Duration connect_timeout = 120s;
};

/// Returns a blocking socket for each other host, and stops listening. Ignores connections from
/// other programs. Throws if an option is invalid, a fingerprint differs or a host is absent.
std::map<HostIndex, UniqueDescriptor> connect_hosts(const HostOptions& options);

}  // namespace blockrelay::testnet
