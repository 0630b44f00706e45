#include "peers/peer_address.h"

#include <fmt/core.h>

#include <algorithm>
#include <charconv>

#include "base/input_error.h"
#include "peers/ip_address.h"

namespace blockrelay {
namespace {

constexpr std::size_t kMaxDnsNameLength = 253;

/// Returns std::nullopt if text is not a valid HOST.
std::optional<std::string> normalize_host(std::string_view text) {
  const bool is_bracketed = text.starts_with('[') && text.ends_with(']');
  std::string host(is_bracketed ? text.substr(1, text.size() - 2) : text);
  if (is_bracketed != (host.find(':') != std::string::npos)) return std::nullopt;
  if (const auto address = parse_ip_address(host)) return format_ip_address(*address);
  std::transform(host.begin(), host.end(), host.begin(),
                 [](unsigned char character) { return std::tolower(character); });
  const bool is_dns_name =
      host.size() <= kMaxDnsNameLength &&
      host.find_first_not_of("abcdefghijklmnopqrstuvwxyz0123456789-_.") == std::string::npos &&
      host.find_first_not_of("0123456789.") != std::string::npos;
  return is_dns_name ? std::optional(host) : std::nullopt;
}

PeerAddress parse_node_address(std::string_view field_name, const NodeId& node_id,
                               std::string_view host_port) {
  auto [host, port] = parse_host_port(field_name, host_port);
  check_range(fmt::format("{} port", field_name), port, 1, UINT16_MAX);
  return {node_id, std::move(host), port};
}

}  // namespace

HostPort parse_host_port(std::string_view field_name, std::string_view text) {
  const auto make_error = [&](std::string_view reason) {
    return InputError(fmt::format("{}={} {}", field_name, quote_text(text), reason));
  };
  const std::size_t colon_index = text.rfind(':');
  if (colon_index == std::string_view::npos || text.ends_with(']')) {
    throw make_error("has no port: expected HOST:PORT");
  }
  const auto host = normalize_host(text.substr(0, colon_index));
  if (!host) throw make_error("has an invalid host: expected a DNS name, IPv4 or [IPv6] address");
  std::uint16_t port = 0;
  const char* const text_end = text.data() + text.size();
  const auto [port_end, error] = std::from_chars(text.data() + colon_index + 1, text_end, port);
  if (error != std::errc{} || port_end != text_end) {
    throw make_error("has an invalid port: expected an integer up to 65535");
  }
  return {*host, port};
}

PeerAddress parse_peer_address(std::string_view field_name, std::string_view text) {
  const std::size_t separator_index = text.find('@');
  if (separator_index == std::string_view::npos) {
    throw InputError(fmt::format("{}={} has no node ID: expected NODE_ID@HOST:PORT", field_name,
                                 quote_text(text)));
  }
  const auto node_id = parse_hex_array<sizeof(NodeId)>(fmt::format("{} node_id", field_name),
                                                       text.substr(0, separator_index));
  if (node_id == kAnyNodeId) {
    throw InputError(fmt::format("{} node_id is all zeros, which no node has", field_name));
  }
  return parse_node_address(field_name, node_id, text.substr(separator_index + 1));
}

PeerAddress parse_seed_address(std::string_view field_name, std::string_view text) {
  return text.find('@') == std::string_view::npos ? parse_node_address(field_name, kAnyNodeId, text)
                                                  : parse_peer_address(field_name, text);
}

std::string format_host_port(std::string_view host, std::uint16_t port) {
  return host.find(':') == std::string_view::npos ? fmt::format("{}:{}", host, port)
                                                  : fmt::format("[{}]:{}", host, port);
}

std::string format_peer_address(const PeerAddress& address) {
  return to_hex(address.node_id) + '@' + format_host_port(address.host, address.port);
}

}  // namespace blockrelay
