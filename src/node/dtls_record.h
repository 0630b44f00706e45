// The unencrypted part of a DTLS record (RFC 6347, section 4.1), which selects its session.
#pragma once

#include <optional>

#include "crypto/sha256.h"

namespace blockrelay {

enum class DtlsContentType : std::uint8_t {
  kChangeCipherSpec = 20,
  kAlert = 21,
  kHandshake = 22,
  kApplicationData = 23,
};

struct DtlsRecord {
  DtlsContentType content_type;
  bool is_encrypted = false;
  /// Present if the record is a ClientHello.
  std::optional<Hash> client_random;
  /// Includes the header.
  ByteSpan bytes;
};

/// Removes the first record from datagram. Returns nothing if that record is malformed.
std::optional<DtlsRecord> take_dtls_record(ByteSpan& datagram);

/// The reply to application data from an address without a session: an unencrypted close_notify
/// warning. It is shorter than any record that causes it, and causes no reply itself.
constexpr std::array<std::uint8_t, 15> kUnknownSessionAlert{21, 0xfe, 0xfd, 0, 0, 0, 0, 0,
                                                            0,  0,    0,    0, 2, 1, 0};

}  // namespace blockrelay
