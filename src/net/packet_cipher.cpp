#include "net/packet_cipher.h"

#include <openssl/evp.h>

#include <algorithm>

#include <boost/endian/conversion.hpp>

#include "base/check.h"
#include "net/node_key.h"

namespace blockrelay {
namespace {

/// Application data, DTLS 1.2, epoch 2. The sequence number (6 B) and the length (2 B) follow.
constexpr std::array<std::uint8_t, 5> kPacketHeaderPrefix{23, 0xfe, 0xfd, 0, 2};
constexpr std::size_t kPacketSequenceBytes = 6, kPacketHeaderBytes = 13, kGcmTagBytes = 16;
static_assert(PacketCipher::kOverheadBytes == kPacketHeaderBytes + kGcmTagBytes);

}  // namespace

PacketCipher::Direction::Direction(const Key& key, bool is_sender)
    : context_(EVP_CIPHER_CTX_new(), EVP_CIPHER_CTX_free), iv_(key.iv), is_sender_(is_sender) {
  check_openssl_result(context_ && EVP_CipherInit_ex(context_.get(), EVP_aes_128_gcm(), nullptr,
                                                     key.aes_key.data(), nullptr, is_sender),
                       "create the packet cipher");
}

bool PacketCipher::Direction::apply_cipher(ByteSpan header, ByteSpan input, std::uint8_t* output,
                                           std::uint8_t* tag) {
  auto nonce = iv_;
  for (std::size_t index = 0; index < kPacketSequenceBytes; ++index) {
    nonce[nonce.size() - kPacketSequenceBytes + index] ^=
        header[kPacketHeaderPrefix.size() + index];
  }
  EVP_CIPHER_CTX* context = context_.get();
  int output_bytes = 0;
  return EVP_CipherInit_ex(context, nullptr, nullptr, nullptr, nonce.data(), is_sender_) &&
         EVP_CipherUpdate(context, nullptr, &output_bytes, header.data(), header.size()) &&
         EVP_CipherUpdate(context, output, &output_bytes, input.data(), input.size()) &&
         (is_sender_ ||
          EVP_CIPHER_CTX_ctrl(context, EVP_CTRL_AEAD_SET_TAG, kGcmTagBytes, tag) > 0) &&
         EVP_CipherFinal_ex(context, output, &output_bytes) > 0 &&
         (!is_sender_ ||
          EVP_CIPHER_CTX_ctrl(context, EVP_CTRL_AEAD_GET_TAG, kGcmTagBytes, tag) > 0);
}

PacketCipher::PacketCipher(const Key& send_key, const Key& receive_key)
    : sender_(send_key, /*is_sender=*/true), receiver_(receive_key, /*is_sender=*/false) {}

ByteSpan PacketCipher::encrypt_packet(ByteSpan packet, MutableByteSpan buffer) {
  BLOCKRELAY_CHECK(packet.size() + kOverheadBytes <= buffer.size());
  std::uint8_t* sequence_field = std::ranges::copy(kPacketHeaderPrefix, buffer.data()).out;
  boost::endian::store_big_u48(sequence_field, next_send_sequence_++);
  boost::endian::store_big_u16(sequence_field + kPacketSequenceBytes, packet.size() + kGcmTagBytes);
  std::uint8_t* ciphertext = &buffer[kPacketHeaderBytes];
  check_openssl_result(sender_.apply_cipher(buffer.first(kPacketHeaderBytes), packet, ciphertext,
                                            ciphertext + packet.size()),
                       "encrypt a packet");
  return buffer.first(packet.size() + kOverheadBytes);
}

ByteSpan PacketCipher::decrypt_record(ByteSpan record, MutableByteSpan buffer) {
  if (record.size() <= kOverheadBytes || record.size() - kOverheadBytes > buffer.size()) return {};
  const std::uint64_t sequence = boost::endian::load_big_u48(&record[kPacketHeaderPrefix.size()]);
  if (sequence < window_end_ && (window_end_ - sequence > kReplayWindowSize ||
                                 received_sequences_[sequence % kReplayWindowSize])) {
    return {};
  }
  const ByteSpan ciphertext = record.subspan(kPacketHeaderBytes, record.size() - kOverheadBytes);
  std::array<std::uint8_t, kGcmTagBytes> tag;
  std::ranges::copy(record.last(tag.size()), tag.begin());
  if (!receiver_.apply_cipher(record.first(kPacketHeaderBytes), ciphertext, buffer.data(),
                              tag.data()))
    return {};
  if (sequence >= window_end_ + kReplayWindowSize) {
    received_sequences_.reset();
    window_end_ = sequence;
  }
  for (; window_end_ <= sequence; ++window_end_)
    received_sequences_[window_end_ % kReplayWindowSize] = false;
  received_sequences_[sequence % kReplayWindowSize] = true;
  return buffer.first(ciphertext.size());
}

}  // namespace blockrelay
