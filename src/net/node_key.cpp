#include "net/node_key.h"

#include <fmt/core.h>
#include <openssl/err.h>
#include <openssl/pem.h>

#include "base/input_error.h"

namespace blockrelay {

NodeKey generate_node_key() {
  NodeKey key(EVP_EC_gen(SN_X9_62_prime256v1), EVP_PKEY_free);
  check_openssl_result(key != nullptr, "generate the node key");
  return key;
}

std::string format_node_key(const NodeKey& key) {
  const std::shared_ptr<BIO> output(BIO_new(BIO_s_mem()), BIO_free);
  check_openssl_result(
      PEM_write_bio_PrivateKey(output.get(), key.get(), nullptr, nullptr, 0, nullptr, nullptr),
      "encode the node key");
  char* text = nullptr;
  const std::size_t text_bytes = BIO_get_mem_data(output.get(), &text);
  return {text, text_bytes};
}

NodeKey parse_node_key(std::string_view field_name, std::string_view text) {
  const std::shared_ptr<BIO> input(BIO_new_mem_buf(text.data(), text.size()), BIO_free);
  char empty_passphrase[] = "";  // Prevents a prompt on the terminal.
  NodeKey key(PEM_read_bio_PrivateKey(input.get(), nullptr, nullptr, empty_passphrase),
              EVP_PKEY_free);
  ERR_clear_error();
  if (!key || !is_p256_key(*key)) {
    throw InputError(fmt::format("{} is not an unencrypted P-256 private key in PEM", field_name));
  }
  return key;
}

NodeId compute_node_id(const EVP_PKEY& key) {
  std::uint8_t* encoded_key = nullptr;
  const int key_bytes = i2d_PUBKEY(&key, &encoded_key);
  check_openssl_result(key_bytes > 0, "encode a public key");
  const NodeId node_id = compute_sha256({ByteSpan(encoded_key, key_bytes)});
  OPENSSL_free(encoded_key);
  return node_id;
}

bool is_p256_key(const EVP_PKEY& key) {
  char group_name[32];
  return EVP_PKEY_get_group_name(&key, group_name, sizeof group_name, nullptr) == 1 &&
         std::string_view(group_name) == SN_X9_62_prime256v1;
}

std::string take_openssl_error() {
  const char* reason = ERR_reason_error_string(ERR_peek_error());
  ERR_clear_error();
  return reason != nullptr ? reason : "closed by the peer";
}

void check_openssl_result(bool has_succeeded, std::string_view operation) {
  if (has_succeeded) return;
  throw std::runtime_error(fmt::format("OpenSSL cannot {}: {}", operation, take_openssl_error()));
}

}  // namespace blockrelay
