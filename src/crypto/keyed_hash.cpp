#include "crypto/keyed_hash.h"

#include <openssl/evp.h>

#include <cstring>

#include "base/check.h"
#include "crypto/openssl_result.h"

namespace blockrelay {
namespace {

using AesBlock [[gnu::vector_size(16)]] = std::uint64_t;

/// Amortizes the cost of an EVP call while the blocks stay in the L1 cache.
constexpr std::size_t kIdsPerCipherCall = 256;

AesBlock load_aes_block(const Hash& id, std::size_t block_index) {
  AesBlock block;
  std::memcpy(&block, id.data() + block_index * sizeof(block), sizeof(block));
  return block;
}

void encrypt_blocks(EVP_CIPHER_CTX* context, AesBlock* blocks, std::size_t block_count) {
  auto* bytes = reinterpret_cast<std::uint8_t*>(blocks);
  int byte_count = static_cast<int>(block_count * sizeof(AesBlock));
  check_evp_result(EVP_EncryptUpdate(context, bytes, &byte_count, bytes, byte_count));
}

}  // namespace

void KeyedHasher::hash_ids(std::span<const Hash> ids, std::span<std::uint64_t> values) const {
  BLOCKRELAY_CHECK(ids.size() == values.size());
  static const EVP_CIPHER* const cipher = [] {
    const EVP_CIPHER* fetched_cipher = EVP_CIPHER_fetch(nullptr, "AES-128-ECB", nullptr);
    check_evp_result(fetched_cipher != nullptr);  // The next call repeats the initialization.
    return fetched_cipher;
  }();
  const std::unique_ptr<EVP_CIPHER_CTX, decltype(&EVP_CIPHER_CTX_free)> context(
      EVP_CIPHER_CTX_new(), EVP_CIPHER_CTX_free);
  if (!context) throw std::bad_alloc();
  check_evp_result(
      EVP_EncryptInit_ex2(context.get(), cipher, key_material_.data(), nullptr, nullptr));
  AesBlock blocks[kIdsPerCipherCall];
  for (std::size_t first = 0; first < ids.size(); first += kIdsPerCipherCall) {
    const std::size_t count = std::min(kIdsPerCipherCall, ids.size() - first);
    for (std::size_t index = 0; index < count; ++index) {
      blocks[index] = load_aes_block(ids[first + index], 0);
    }
    encrypt_blocks(context.get(), blocks, count);
    for (std::size_t index = 0; index < count; ++index) {
      blocks[index] ^= load_aes_block(ids[first + index], 1);
    }
    encrypt_blocks(context.get(), blocks, count);
    for (std::size_t index = 0; index < count; ++index) values[first + index] = blocks[index][0];
  }
}

}  // namespace blockrelay
