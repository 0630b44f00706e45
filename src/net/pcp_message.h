// The MAP message of the Port Control Protocol (RFC 6887).
#pragma once

#include <optional>

#include <boost/endian/arithmetic.hpp>

#include "base/wire.h"
#include "net/socket_address.h"

namespace blockrelay {

constexpr std::uint8_t kPcpVersion = 2, kPcpMapOpcode = 1, kPcpResponseBit = 0x80;

/// A MAP request or response.
struct PcpMessage {
  std::uint8_t version = kPcpVersion, opcode = kPcpMapOpcode, reserved = 0, result_code = 0;
  boost::endian::big_uint32_t lifetime_s = 0;
  /// A response has the gateway's epoch here.
  IpAddress client_ip_address{};
  std::array<std::uint8_t, 12> nonce{};
  std::uint8_t protocol = 0;
  std::array<std::uint8_t, 3> padding{};
  boost::endian::big_uint16_t internal_port = 0, external_port = 0;
  IpAddress external_ip_address = make_ipv4_address(0);
};
static_assert(sizeof(PcpMessage) == 60);

/// Returns nothing unless datagram answers request. Ignores any options.
inline std::optional<PcpMessage> parse_pcp_response(const PcpMessage& request, ByteSpan datagram) {
  if (datagram.size() < sizeof(PcpMessage)) return std::nullopt;
  const auto response =
      std::bit_cast<PcpMessage>(WireReader(datagram).read_array<sizeof(PcpMessage)>("response"));
  const bool is_answer = response.version == kPcpVersion &&
                         response.opcode == (kPcpMapOpcode | kPcpResponseBit) &&
                         response.nonce == request.nonce && response.protocol == request.protocol &&
                         response.internal_port == request.internal_port;
  return is_answer ? std::optional(response) : std::nullopt;
}

}  // namespace blockrelay
