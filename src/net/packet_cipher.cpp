#include "net/packet_cipher.h"

#include <algorithm>

#include <boost/endian/conversion.hpp>

#include "base/check.h"

namespace blockrelay {
namespace {

/// Application data, DTLS 1.2, epoch 2. The sequence number (6 B) and the length (2 B) follow.
constexpr std::array<std::uint8_t, 5> kPacketHeaderPrefix{23, 0xfe, 0xfd, 0, 2};
constexpr std::size_t kPacketSequenceBytes = 6;

AesGcm::Nonce compute_nonce(AesGcm::Nonce iv, ByteSpan header) {
  for (std::size_t index = 0; index < kPacketSequenceBytes; ++index) {
    iv[iv.size() - kPacketSequenceBytes + index] ^= header[kPacketHeaderPrefix.size() + index];
  }
  return iv;
}

MutableByteSpan get_record_text(MutableByteSpan record) {
  return record.subspan(PacketCipher::kHeaderBytes, record.size() - PacketCipher::kOverheadBytes);
}

}  // namespace

PacketCipher::PacketCipher(const Key& send_key, const Key& receive_key)
    : send_cipher_(AesGcm::create_cipher(send_key.aes_key)),
      receive_cipher_(AesGcm::create_cipher(receive_key.aes_key)),
      send_iv_(send_key.iv),
      receive_iv_(receive_key.iv) {}

void PacketCipher::encrypt_packet(MutableByteSpan record, DtlsContentType content_type) {
  BLOCKRELAY_CHECK(record.size() > kOverheadBytes);
  std::uint8_t* sequence_field = std::ranges::copy(kPacketHeaderPrefix, record.data()).out;
  record.front() = static_cast<std::uint8_t>(content_type);
  boost::endian::store_big_u48(sequence_field, next_send_sequence_++);
  boost::endian::store_big_u16(sequence_field + kPacketSequenceBytes, record.size() - kHeaderBytes);
  const ByteSpan header = record.first(kHeaderBytes);
  const AesGcm::Tag tag =
      send_cipher_->encrypt_text(compute_nonce(send_iv_, header), header, get_record_text(record));
  std::ranges::copy(tag, record.last(tag.size()).begin());
}

std::int64_t PacketCipher::get_sequence_gap(ByteSpan record) const {
  return boost::endian::load_big_u48(&record[kPacketHeaderPrefix.size()]) - window_end_;
}

ByteSpan PacketCipher::decrypt_record(MutableByteSpan record) {
  if (record.size() <= kOverheadBytes) return {};
  const std::uint64_t sequence = boost::endian::load_big_u48(&record[kPacketHeaderPrefix.size()]);
  if (sequence < window_end_ && (window_end_ - sequence > kReplayWindowSize ||
                                 received_sequences_[sequence % kReplayWindowSize])) {
    return {};
  }
  AesGcm::Tag tag;
  std::ranges::copy(record.last(tag.size()), tag.begin());
  const ByteSpan header = record.first(kHeaderBytes);
  if (!receive_cipher_->decrypt_text(compute_nonce(receive_iv_, header), header,
                                     get_record_text(record), tag)) {
    return {};
  }
  if (sequence >= window_end_ + kReplayWindowSize) {
    received_sequences_.reset();
    window_end_ = sequence;
  }
  for (; window_end_ <= sequence; ++window_end_)
    received_sequences_[window_end_ % kReplayWindowSize] = false;
  received_sequences_[sequence % kReplayWindowSize] = true;
  return get_record_text(record);
}

}  // namespace blockrelay
