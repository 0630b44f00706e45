// The secret keys of a node and of a producer.
#pragma once

#include "crypto/signature.h"
#include "net/node_key.h"

namespace blockrelay {

constexpr const char* kNodeKeySuffix = "/node.key";
constexpr const char* kStreamKeySuffix = "/stream.key";
constexpr const char* kApiTokenSuffix = "/api.token";

/// What to do in a directory that has had a node.key and lacks it now.
enum class LostKeyPolicy { kRefuse, kCreateNewKey };

/// Creates the directory, node.key and stream.key, keeping existing files. kRefuse throws
/// InputError.
NodeId create_node_keys(const std::string& data_directory,
                        LostKeyPolicy policy = LostKeyPolicy::kRefuse);

/// The load functions throw InputError for a missing or malformed file.
NodeKey load_node_key(const std::string& data_directory);
SigningKey load_stream_key(const std::string& data_directory);

/// An Ed25519 key file contains the seed in hex. Creation fails if path exists.
PublicKey create_signing_key_file(const std::string& path);
SigningKey load_signing_key_file(const std::string& path);

/// Returns data_directory + suffix. Throws an InputError with the remedy if no such file exists.
std::string get_existing_path(const std::string& data_directory, const char* suffix);
/// Omits leading and trailing whitespace.
std::string read_trimmed_file(const std::string& path);
std::string generate_random_hex(std::size_t byte_count);

}  // namespace blockrelay
