// Protects packets with keys that a DTLS session exports.
#pragma once

#include <bitset>

#include "net/aes_gcm.h"
#include "net/dtls_record.h"

namespace blockrelay {

/// A record is a header, the AES-128-GCM ciphertext and its tag. The header is the additional data,
/// and the nonce is a secret IV XOR the sequence number, as in TLS 1.3.
/// - Wire version 2 has a DTLS header of epoch 2.
/// - Version 3 has a content type and the sequence number's low 24 bits. Keys are replaced before
///   they need more. A later record would be rejected, but its nonce would still be unique.
class PacketCipher {
 public:
  static_assert(kRecordTagBytes == sizeof(AesGcm::Tag));
  /// Tolerates 100 ms of reordering at 400 Mbit/s on one link, for 512 B. libssl's window is 64.
  static constexpr std::size_t kReplayWindowSize = 4096;

  struct Key {
    AesGcm::Key aes_key;
    AesGcm::Nonce iv;
  };

  PacketCipher(const Key& send_key, const Key& receive_key, WireVersion wire_version);

  /// record has the packet at get_record_header_bytes, and room for the tag after it. Only a
  /// short header has content_type.
  void encrypt_packet(MutableByteSpan record,
                      DtlsContentType content_type = DtlsContentType::kPacket);
  /// Returns how many sequence numbers lie between the greatest authentic one and that of record.
  /// The result is negative for a record that is not newer.
  std::int64_t get_sequence_gap(ByteSpan record) const;
  /// Overwrites record. Returns the packet within it, or an empty span unless it is new and
  /// authentic.
  ByteSpan decrypt_record(MutableByteSpan record);

 private:
  MutableByteSpan get_text(MutableByteSpan record) const;
  std::uint64_t read_sequence(ByteSpan record) const;

  std::size_t header_bytes_;
  std::unique_ptr<AesGcm> send_cipher_, receive_cipher_;
  AesGcm::Nonce send_iv_, receive_iv_;
  std::uint64_t next_send_sequence_ = 0;
  /// One more than the greatest authentic sequence number.
  std::uint64_t window_end_ = 0;
  /// Indexed by the sequence number modulo the size.
  std::bitset<kReplayWindowSize> received_sequences_;
};

}  // namespace blockrelay
