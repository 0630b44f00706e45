#include "crypto/signature.h"

#include <sodium.h>

#include <stdexcept>

#include "base/wire.h"

namespace blockrelay {
namespace {

void initialize_sodium() {
  static const int result = sodium_init();
  if (result < 0) throw std::runtime_error("sodium_init failed");
}

Bytes prepend_domain(std::string_view domain, ByteSpan message) {
  Bytes bytes;
  bytes.reserve(domain.size() + message.size());
  WireWriter writer(bytes);
  writer.write_bytes(to_byte_span(domain));
  writer.write_bytes(message);
  return bytes;
}

}  // namespace

SigningKey::SigningKey(const KeySeed& seed) {
  initialize_sodium();
  crypto_sign_seed_keypair(public_key_.data(), secret_key_.data(), seed.data());
}

Signature SigningKey::sign_message(std::string_view domain, ByteSpan message) const {
  const Bytes bytes = prepend_domain(domain, message);
  Signature signature;
  crypto_sign_detached(signature.data(), nullptr, bytes.data(), bytes.size(), secret_key_.data());
  return signature;
}

bool verify_signature(const PublicKey& key, std::string_view domain, ByteSpan message,
                      const Signature& signature) {
  initialize_sodium();
  const Bytes bytes = prepend_domain(domain, message);
  return crypto_sign_verify_detached(signature.data(), bytes.data(), bytes.size(), key.data()) == 0;
}

void fill_random_bytes(MutableByteSpan output) {
  initialize_sodium();
  if (!output.empty()) randombytes_buf(output.data(), output.size());
}

}  // namespace blockrelay
