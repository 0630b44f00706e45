#include "peers/ip_address.h"

#include <arpa/inet.h>

#include <algorithm>

namespace blockrelay {
namespace {

constexpr std::size_t kIpv4Offset = 12;
constexpr IpAddress kIpv4MappedPrefix{0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0xff, 0xff};
constexpr IpAddress kIpv6Loopback{0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 1};

struct ScopeRule {
  std::uint32_t prefix;
  unsigned prefix_length;
  AddressScope scope;
};

// The first matching rule applies.
constexpr ScopeRule kIpv4ScopeRules[] = {
    {0x00000000, 8, AddressScope::kReserved},   // 0.0.0.0/8
    {0x0a000000, 8, AddressScope::kPrivate},    // 10.0.0.0/8
    {0x64400000, 10, AddressScope::kPrivate},   // 100.64.0.0/10, carrier-grade NAT
    {0x7f000000, 8, AddressScope::kLoopback},   // 127.0.0.0/8
    {0xa9fe0000, 16, AddressScope::kReserved},  // 169.254.0.0/16, link-local
    {0xac100000, 12, AddressScope::kPrivate},   // 172.16.0.0/12
    {0xc0000000, 24, AddressScope::kReserved},  // 192.0.0.0/24, protocol assignments
    {0xc0a80000, 16, AddressScope::kPrivate},   // 192.168.0.0/16
    {0xc6120000, 15, AddressScope::kPrivate},   // 198.18.0.0/15, benchmarking
    {0xe0000000, 3, AddressScope::kReserved},   // 224.0.0.0/3, multicast and broadcast
};
constexpr ScopeRule kIpv6ScopeRules[] = {
    {0xfc000000, 7, AddressScope::kPrivate},    // fc00::/7
    {0x20010000, 32, AddressScope::kReserved},  // 2001::/32, Teredo
    {0x20020000, 16, AddressScope::kReserved},  // 2002::/16, 6to4
    {0x20000000, 3, AddressScope::kPublic},     // 2000::/3
};

/// Returns an IPv4 address, or the first 32 bits of an IPv6 address.
std::uint32_t get_leading_word(const IpAddress& address) {
  std::uint32_t word = 0;
  for (const auto byte : ByteSpan(address).subspan(is_ipv4_address(address) ? kIpv4Offset : 0, 4)) {
    word = word << 8 | byte;
  }
  return word;
}

std::optional<AddressScope> find_scope(std::span<const ScopeRule> rules, std::uint32_t word) {
  for (const ScopeRule& rule : rules) {
    if ((word ^ rule.prefix) >> (32 - rule.prefix_length) == 0) return rule.scope;
  }
  return std::nullopt;
}

}  // namespace

bool is_ipv4_address(const IpAddress& address) {
  return std::equal(address.begin(), address.begin() + kIpv4Offset, kIpv4MappedPrefix.begin());
}

IpAddress make_ipv4_address(std::uint32_t value) {
  IpAddress address = kIpv4MappedPrefix;
  for (std::size_t index = 0; index < 4; ++index) {
    address[kIpv4Offset + index] = static_cast<std::uint8_t>(value >> (24 - 8 * index));
  }
  return address;
}

std::optional<IpAddress> parse_ip_address(const std::string& text) {
  if (text.find('\0') != std::string::npos) return std::nullopt;
  IpAddress address = kIpv4MappedPrefix;
  if (inet_pton(AF_INET, text.c_str(), address.data() + kIpv4Offset) == 1) return address;
  if (inet_pton(AF_INET6, text.c_str(), address.data()) == 1) return address;
  return std::nullopt;
}

std::string format_ip_address(const IpAddress& address) {
  char text[INET6_ADDRSTRLEN];
  return is_ipv4_address(address)
             ? inet_ntop(AF_INET, address.data() + kIpv4Offset, text, sizeof(text))
             : inet_ntop(AF_INET6, address.data(), text, sizeof(text));
}

AddressScope get_address_scope(const IpAddress& address) {
  if (address == kIpv6Loopback) return AddressScope::kLoopback;
  const std::uint32_t word = get_leading_word(address);
  return is_ipv4_address(address)
             ? find_scope(kIpv4ScopeRules, word).value_or(AddressScope::kPublic)
             : find_scope(kIpv6ScopeRules, word).value_or(AddressScope::kReserved);
}

std::uint64_t get_subnet_id(const IpAddress& address) {
  const std::uint64_t word = get_leading_word(address);
  return is_ipv4_address(address) ? word >> 16 : word | std::uint64_t{1} << 32;
}

}  // namespace blockrelay
