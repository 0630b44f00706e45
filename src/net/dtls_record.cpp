#include "net/dtls_record.h"

#include <algorithm>
#include <utility>

#include "base/check.h"

namespace blockrelay {
namespace {

/// A record header of epoch 0 and length 10, followed by a close_notify warning.
constexpr std::array<std::uint8_t, 15> kUnknownSessionPrefix{21, 0xfe, 0xfd, 0, 0,  0, 0, 0,
                                                             0,  0,    0,    0, 10, 1, 0};
/// Replaces that prefix in the reply to a record with a short header.
constexpr std::array<std::uint8_t, 1> kShortUnknownSessionPrefix{34};

bool has_short_header(ByteSpan record) {
  const DtlsContentType type{record.front()};
  return type == DtlsContentType::kPacket || type == DtlsContentType::kPathValidation;
}

}  // namespace

std::optional<DtlsRecord> take_dtls_record(ByteSpan& datagram) {
  constexpr std::size_t kEpochOffset = 3, kLengthOffset = 11, kHeaderBytes = 13;
  constexpr std::array<std::size_t, 3> kCipherOverheadByEpoch{0, 24, 16};
  // The random value follows the handshake header and the protocol version.
  constexpr std::size_t kRandomOffset = kHeaderBytes + 12 + 2;
  constexpr std::size_t kSessionIdOffset = kRandomOffset + sizeof(Hash) + 1;

  if (datagram.size() < kHeaderBytes) return std::nullopt;
  if (has_short_header(datagram)) {
    if (datagram.size() <= kShortRecordHeaderBytes + kRecordTagBytes) return std::nullopt;
    return DtlsRecord{.content_type = DtlsContentType{datagram[0]},
                      .is_encrypted = true,
                      .has_exported_key = true,
                      .bytes = std::exchange(datagram, datagram.last(0))};
  }
  const auto read_uint16 = [&](std::size_t offset) -> std::size_t {
    return datagram[offset] << 8 | datagram[offset + 1];
  };
  const std::size_t epoch = read_uint16(kEpochOffset);
  const std::size_t payload_bytes = read_uint16(kLengthOffset);
  // Without renegotiation, libssl's last epoch is 1. No node sends a record without plaintext.
  if (epoch >= kCipherOverheadByEpoch.size() || payload_bytes > datagram.size() - kHeaderBytes ||
      payload_bytes <= kCipherOverheadByEpoch[epoch]) {
    return std::nullopt;
  }
  DtlsRecord record{.content_type = DtlsContentType{datagram[0]},
                    .is_encrypted = epoch > 0,
                    .has_exported_key = epoch == 2,
                    .bytes = datagram.first(kHeaderBytes + payload_bytes)};
  if (record.has_exported_key && record.content_type != DtlsContentType::kApplicationData) {
    return std::nullopt;
  }
  if (record.content_type == DtlsContentType::kHandshake && !record.is_encrypted) {
    record.handshake_type = DtlsHandshakeType{record.bytes[kHeaderBytes]};
  }
  if (record.handshake_type == DtlsHandshakeType::kClientHello) {
    if (record.bytes.size() < kRandomOffset + sizeof(Hash)) return std::nullopt;
    std::copy_n(&record.bytes[kRandomOffset], sizeof(Hash), record.client_random.emplace().begin());
  }
  if (record.handshake_type == DtlsHandshakeType::kServerHello &&
      record.bytes.size() >= kSessionIdOffset + sizeof(Hash) &&
      record.bytes[kSessionIdOffset - 1] == sizeof(Hash)) {
    std::copy_n(&record.bytes[kSessionIdOffset], sizeof(Hash),
                record.echoed_client_random.emplace().begin());
  }
  datagram = datagram.subspan(record.bytes.size());
  return record;
}

Bytes copy_with_zero_sequence_number(const DtlsRecord& record) {
  constexpr std::size_t kSequenceNumberOffset = 5, kSequenceNumberBytes = 6;
  Bytes bytes(record.bytes.begin(), record.bytes.end());
  std::fill_n(&bytes.at(kSequenceNumberOffset), kSequenceNumberBytes, 0);
  return bytes;
}

RecordSuffix get_record_suffix(ByteSpan record) {
  RecordSuffix suffix;
  BLOCKRELAY_DEBUG_CHECK(record.size() >= suffix.size());
  std::ranges::copy(record.last(suffix.size()), suffix.begin());
  return suffix;
}

Bytes make_unknown_session_alert(ByteSpan record) {
  const ByteSpan prefix = has_short_header(record) ? ByteSpan(kShortUnknownSessionPrefix)
                                                   : ByteSpan(kUnknownSessionPrefix);
  Bytes alert(prefix.size() + sizeof(RecordSuffix));
  std::ranges::copy(get_record_suffix(record), std::ranges::copy(prefix, alert.begin()).out);
  return alert;
}

bool is_unknown_session_alert(ByteSpan datagram) {
  if (datagram.size() <= sizeof(RecordSuffix)) return false;
  const ByteSpan prefix = datagram.first(datagram.size() - sizeof(RecordSuffix));
  return std::ranges::equal(prefix, kUnknownSessionPrefix) ||
         std::ranges::equal(prefix, kShortUnknownSessionPrefix);
}

}  // namespace blockrelay
