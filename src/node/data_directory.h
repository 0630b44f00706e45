// The files of a data directory, apart from the block store's.
#pragma once

#include "crypto/signature.h"
#include "node/node_key.h"

namespace blockrelay {

std::string get_config_path(const std::string& data_directory);
/// Returns the path of the file in which a running node reports its bound addresses.
std::string get_addresses_path(const std::string& data_directory);

/// Creates the directory, the keys, the API token and the configuration, keeping existing files.
NodeId initialize_data_directory(const std::string& data_directory);

/// The load functions throw InputError for a missing or malformed file.
NodeKey load_node_key(const std::string& data_directory);
SigningKey load_stream_key(const std::string& data_directory);
std::string load_api_token(const std::string& data_directory);

/// An Ed25519 key file contains the seed in hex. Creation fails if path exists.
PublicKey create_signing_key_file(const std::string& path);
SigningKey load_signing_key_file(const std::string& path);

std::string generate_random_hex(std::size_t byte_count);

}  // namespace blockrelay
