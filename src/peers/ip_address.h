// IP addresses and their classification.
#pragma once

#include <optional>

#include "base/bytes.h"

namespace blockrelay {

/// An IPv6 address in network byte order. IPv4 addresses are IPv4-mapped (::ffff:a.b.c.d).
using IpAddress = std::array<std::uint8_t, 16>;

/// value is in host byte order: 0x7f000001 is 127.0.0.1.
IpAddress make_ipv4_address(std::uint32_t value);
bool is_ipv4_address(const IpAddress& address);
/// Returns std::nullopt unless text is an IPv4 or IPv6 literal without brackets.
std::optional<IpAddress> parse_ip_address(const std::string& text);
std::string format_ip_address(const IpAddress& address);

/// kReserved covers every range that no discovered peer can have: unspecified, link-local,
/// multicast, broadcast, and the IPv6 translation prefixes that embed an IPv4 address.
enum class AddressScope : std::uint8_t { kReserved, kLoopback, kPrivate, kPublic };
AddressScope get_address_scope(const IpAddress& address);

/// Identifies the /16 of an IPv4 address or the /32 of an IPv6 address.
std::uint64_t get_subnet_id(const IpAddress& address);

}  // namespace blockrelay
