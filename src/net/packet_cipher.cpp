#include "net/packet_cipher.h"

#include <algorithm>

#include <boost/endian/conversion.hpp>

#include "base/check.h"

namespace blockrelay {
namespace {

/// Application data, DTLS 1.2, epoch 2. The sequence number (6 B) and the length (2 B) follow.
constexpr std::array<std::uint8_t, 5> kLongHeaderPrefix{23, 0xfe, 0xfd, 0, 2};
constexpr std::size_t kSequenceBytes = 6;

AesGcm::Nonce compute_nonce(AesGcm::Nonce iv, std::uint64_t sequence) {
  std::uint8_t* field = &iv[iv.size() - kSequenceBytes];
  boost::endian::store_big_u48(field, boost::endian::load_big_u48(field) ^ sequence);
  return iv;
}

}  // namespace

PacketCipher::PacketCipher(const Key& send_key, const Key& receive_key, WireVersion wire_version)
    : header_bytes_(get_record_header_bytes(wire_version)),
      send_cipher_(AesGcm::create_cipher(send_key.aes_key)),
      receive_cipher_(AesGcm::create_cipher(receive_key.aes_key)),
      send_iv_(send_key.iv),
      receive_iv_(receive_key.iv) {}

MutableByteSpan PacketCipher::get_text(MutableByteSpan record) const {
  return record.subspan(header_bytes_, record.size() - header_bytes_ - kRecordTagBytes);
}

void PacketCipher::encrypt_packet(MutableByteSpan record, DtlsContentType content_type) {
  BLOCKRELAY_CHECK(record.size() > header_bytes_ + kRecordTagBytes);
  const std::uint64_t sequence = next_send_sequence_++;
  if (header_bytes_ == kShortRecordHeaderBytes) {
    record.front() = static_cast<std::uint8_t>(content_type);
    boost::endian::store_big_u24(&record[1], static_cast<std::uint32_t>(sequence));
  } else {
    std::uint8_t* sequence_field = std::ranges::copy(kLongHeaderPrefix, record.data()).out;
    boost::endian::store_big_u48(sequence_field, sequence);
    boost::endian::store_big_u16(sequence_field + kSequenceBytes, record.size() - header_bytes_);
  }
  const AesGcm::Tag tag = send_cipher_->encrypt_text(compute_nonce(send_iv_, sequence),
                                                     record.first(header_bytes_), get_text(record));
  std::ranges::copy(tag, record.last(tag.size()).begin());
}

std::uint64_t PacketCipher::read_sequence(ByteSpan record) const {
  return header_bytes_ == kShortRecordHeaderBytes
             ? boost::endian::load_big_u24(&record[1])
             : boost::endian::load_big_u48(&record[kLongHeaderPrefix.size()]);
}

std::int64_t PacketCipher::get_sequence_gap(ByteSpan record) const {
  return read_sequence(record) - window_end_;
}

ByteSpan PacketCipher::decrypt_record(MutableByteSpan record) {
  if (record.size() <= header_bytes_ + kRecordTagBytes) return {};
  const std::uint64_t sequence = read_sequence(record);
  if (sequence < window_end_ && (window_end_ - sequence > kReplayWindowSize ||
                                 received_sequences_[sequence % kReplayWindowSize])) {
    return {};
  }
  AesGcm::Tag tag;
  std::ranges::copy(record.last(tag.size()), tag.begin());
  if (!receive_cipher_->decrypt_text(compute_nonce(receive_iv_, sequence),
                                     record.first(header_bytes_), get_text(record), tag)) {
    return {};
  }
  if (sequence >= window_end_ + kReplayWindowSize) {
    received_sequences_.reset();
    window_end_ = sequence;
  }
  for (; window_end_ <= sequence; ++window_end_)
    received_sequences_[window_end_ % kReplayWindowSize] = false;
  received_sequences_[sequence % kReplayWindowSize] = true;
  return get_text(record);
}

}  // namespace blockrelay
