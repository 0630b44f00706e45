// Ed25519 signatures with libsodium's acceptance rules.
#pragma once

#include "base/bytes.h"

namespace blockrelay {

using PublicKey = std::array<std::uint8_t, 32>;
using Signature = std::array<std::uint8_t, 64>;
using KeySeed = std::array<std::uint8_t, 32>;

class SigningKey {
 public:
  explicit SigningKey(const KeySeed& seed);

  const PublicKey& get_public_key() const { return public_key_; }
  /// Signs domain || message.
  Signature sign_message(std::string_view domain, ByteSpan message) const;

 private:
  PublicKey public_key_;
  std::array<std::uint8_t, 64> secret_key_;
};

[[nodiscard]] bool verify_signature(const PublicKey& key, std::string_view domain, ByteSpan message,
                                    const Signature& signature);

/// Fills output from the operating system's random number generator.
void fill_random_bytes(MutableByteSpan output);

}  // namespace blockrelay
