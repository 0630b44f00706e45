// The P-256 key that identifies a node in DTLS handshakes.
#pragma once

#include <openssl/types.h>

#include "peers/peer_address.h"

namespace blockrelay {

using NodeKey = std::shared_ptr<EVP_PKEY>;

NodeKey generate_node_key();
/// The text form is PKCS #8 PEM. Parsing throws an InputError that names field_name.
std::string format_node_key(const NodeKey& key);
NodeKey parse_node_key(std::string_view field_name, std::string_view text);

/// Returns the SHA-256 of the key's DER SubjectPublicKeyInfo.
NodeId compute_node_id(const EVP_PKEY& key);
bool is_p256_key(const EVP_PKEY& key);

/// Returns the reason of the calling thread's oldest OpenSSL error, and clears its errors.
std::string take_openssl_error();
/// Throws a std::runtime_error that names operation unless has_succeeded.
void check_openssl_result(bool has_succeeded, std::string_view operation);

}  // namespace blockrelay
