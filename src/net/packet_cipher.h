// Protects the packets of wire version 2 with keys that a DTLS session exports.
#pragma once

#include <openssl/types.h>

#include <bitset>
#include <memory>

#include "net/dtls_record.h"

namespace blockrelay {

/// A record is a DTLS header of epoch 2, the AES-128-GCM ciphertext and its tag. The header is the
/// additional data, and the nonce is a secret IV XOR the sequence number, as in TLS 1.3.
class PacketCipher {
 public:
  static constexpr std::size_t kOverheadBytes = 29;
  /// Tolerates 100 ms of reordering at 400 Mbit/s on one link, for 512 B. libssl's window is 64.
  static constexpr std::size_t kReplayWindowSize = 4096;

  struct Key {
    std::array<std::uint8_t, 16> aes_key;
    std::array<std::uint8_t, 12> iv;
  };

  PacketCipher(const Key& send_key, const Key& receive_key);

  /// Returns the record, which is at the start of buffer.
  ByteSpan encrypt_packet(ByteSpan packet, MutableByteSpan buffer);
  /// Returns the packet, which is at the start of buffer, or an empty span unless record is new
  /// and authentic.
  ByteSpan decrypt_record(ByteSpan record, MutableByteSpan buffer);

 private:
  class Direction {
   public:
    Direction(const Key& key, bool is_sender);
    /// A sender writes tag, and a receiver checks it.
    bool apply_cipher(ByteSpan header, ByteSpan input, std::uint8_t* output, std::uint8_t* tag);

   private:
    std::unique_ptr<EVP_CIPHER_CTX, void (*)(EVP_CIPHER_CTX*)> context_;
    decltype(Key::iv) iv_;
    bool is_sender_;
  };

  Direction sender_, receiver_;
  std::uint64_t next_send_sequence_ = 0;
  /// One more than the greatest authentic sequence number.
  std::uint64_t window_end_ = 0;
  /// Indexed by the sequence number modulo the size.
  std::bitset<kReplayWindowSize> received_sequences_;
};

}  // namespace blockrelay
