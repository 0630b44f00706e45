#include "node/dtls_record.h"

#include <algorithm>

namespace blockrelay {

std::optional<DtlsRecord> take_dtls_record(ByteSpan& datagram) {
  constexpr std::size_t kEpochOffset = 3, kLengthOffset = 11, kHeaderBytes = 13;
  constexpr std::size_t kNonceAndTagBytes = 24;
  constexpr std::uint8_t kClientHelloType = 1;
  // The random value follows the handshake header and the protocol version.
  constexpr std::size_t kRandomOffset = kHeaderBytes + 12 + 2;

  if (datagram.size() < kHeaderBytes) return std::nullopt;
  const auto read_uint16 = [&](std::size_t offset) -> std::size_t {
    return datagram[offset] << 8 | datagram[offset + 1];
  };
  const std::size_t epoch = read_uint16(kEpochOffset);
  const std::size_t payload_bytes = read_uint16(kLengthOffset);
  // Without renegotiation, the last epoch is 1. OpenSSL treats an encrypted record that is too
  // short for its tag as a fatal error, which would let a forged record end a session.
  if (epoch > 1 || payload_bytes > datagram.size() - kHeaderBytes ||
      payload_bytes <= epoch * kNonceAndTagBytes) {
    return std::nullopt;
  }
  DtlsRecord record{.content_type = DtlsContentType{datagram[0]},
                    .is_encrypted = epoch == 1,
                    .bytes = datagram.first(kHeaderBytes + payload_bytes)};
  if (record.content_type == DtlsContentType::kHandshake && !record.is_encrypted &&
      record.bytes[kHeaderBytes] == kClientHelloType) {
    if (record.bytes.size() < kRandomOffset + sizeof(Hash)) return std::nullopt;
    std::copy_n(&record.bytes[kRandomOffset], sizeof(Hash), record.client_random.emplace().begin());
  }
  datagram = datagram.subspan(record.bytes.size());
  return record;
}

}  // namespace blockrelay
