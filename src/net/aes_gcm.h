// AES-128-GCM of whole messages, in place.
#pragma once

#include "base/bytes.h"

namespace blockrelay {

/// One key for one direction. Thread safety: one thread at a time.
class AesGcm {
 public:
  using Key = std::array<std::uint8_t, 16>;
  using Nonce = std::array<std::uint8_t, 12>;
  using Tag = std::array<std::uint8_t, 16>;

  /// Uses Intel's IPsec library from SimdLevel::kAvx2 on, and otherwise OpenSSL. Rationale: OpenSSL
  /// 3.0 has no VAES kernel, and its parameter lookups cost more than a packet's encryption.
  static std::unique_ptr<AesGcm> create_cipher(const Key& key);

  virtual ~AesGcm() = default;
  virtual Tag encrypt_text(const Nonce& nonce, ByteSpan additional_data, MutableByteSpan text) = 0;
  /// Returns false, and leaves text unspecified, unless tag matches.
  [[nodiscard]] virtual bool decrypt_text(const Nonce& nonce, ByteSpan additional_data,
                                          MutableByteSpan text, Tag tag) = 0;
};

}  // namespace blockrelay
