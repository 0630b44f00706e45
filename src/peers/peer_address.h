// The text forms HOST:PORT and NODE_ID@HOST:PORT.
#pragma once

#include "crypto/sha256.h"

namespace blockrelay {

/// The hash of a node's DTLS public key.
using NodeId = Hash;
/// In an address, stands for whichever node answers there.
constexpr NodeId kAnyNodeId{};

struct HostPort {
  /// A lowercase DNS name, or a canonical IP literal without brackets.
  std::string host;
  std::uint16_t port = 0;
};

struct PeerAddress {
  NodeId node_id{};
  /// As in HostPort.
  std::string host;
  std::uint16_t port = 0;

  bool operator==(const PeerAddress&) const = default;
};

/// HOST is a DNS name, an IPv4 literal or a bracketed IPv6 literal. The parse functions throw an
/// InputError that names field_name. Only parse_host_port accepts port 0.
HostPort parse_host_port(std::string_view field_name, std::string_view text);
PeerAddress parse_peer_address(std::string_view field_name, std::string_view text);
/// Parses [NODE_ID@]HOST:PORT. Without a node ID, the result has kAnyNodeId.
PeerAddress parse_seed_address(std::string_view field_name, std::string_view text);
std::string format_host_port(std::string_view host, std::uint16_t port);
std::string format_peer_address(const PeerAddress& address);

}  // namespace blockrelay
