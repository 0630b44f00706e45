// The unencrypted part of a DTLS record (RFC 6347, section 4.1), which selects its session.
#pragma once

#include <optional>

#include "crypto/sha256.h"
#include "transport/wire_version.h"

namespace blockrelay {

/// The two datagrams that are not records.
constexpr std::uint8_t kHolePunchByte = 0, kProbeByte = 1;

enum class DtlsContentType : std::uint8_t {
  kChangeCipherSpec = 20,
  kAlert = 21,
  kHandshake = 22,
  kApplicationData = 23,
  /// These two have a short header, and extend to the end of their datagram.
  kPacket = 32,
  kPathValidation = 33,
};

enum class DtlsHandshakeType : std::uint8_t {
  kClientHello = 1,
  kServerHello = 2,
  kHelloVerifyRequest = 3,
};

struct DtlsRecord {
  DtlsContentType content_type;
  bool is_encrypted = false;
  /// The record has epoch 2 or a short header, so it belongs to the PacketCipher.
  bool has_exported_key = false;
  /// Present if the record is an unencrypted handshake message.
  std::optional<DtlsHandshakeType> handshake_type;
  /// Present if the record is a ClientHello.
  std::optional<Hash> client_random;
  /// The session ID of a ServerHello, if it has one.
  std::optional<Hash> echoed_client_random;
  /// Includes the header.
  ByteSpan bytes;
};

/// Removes the first record from datagram. Returns nothing if that record is malformed.
std::optional<DtlsRecord> take_dtls_record(ByteSpan& datagram);

Bytes copy_with_zero_sequence_number(const DtlsRecord& record);

/// The end of an encrypted record's authentication tag, which a host off the path cannot know.
using RecordSuffix = std::array<std::uint8_t, 8>;

RecordSuffix get_record_suffix(ByteSpan record);

/// Returns the reply to an encrypted record that belongs to no session: an unencrypted alert
/// that ends with the record's suffix. It is shorter than the record, and causes no reply itself.
Bytes make_unknown_session_alert(ByteSpan record);
bool is_unknown_session_alert(ByteSpan datagram);

}  // namespace blockrelay
