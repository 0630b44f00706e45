// The files of a data directory, apart from the keys and the block store.
#pragma once

#include "runtime/key_files.h"

namespace blockrelay {

std::string get_config_path(const std::string& data_directory);
/// Returns the path of the file in which a running node reports its bound addresses.
std::string get_addresses_path(const std::string& data_directory);

/// Creates the directory, the keys, the API tokens and the configuration, keeping existing files.
NodeId initialize_data_directory(const std::string& data_directory,
                                 LostKeyPolicy policy = LostKeyPolicy::kRefuse);

/// The load functions throw for an unreadable file, and InputError for a malformed or short token.
std::string load_token_file(const std::string& path);
std::string load_api_token(const std::string& data_directory);
/// Returns nothing if the file does not exist, as in a directory from version 0.2.0.
std::optional<std::string> load_read_only_api_token(const std::string& data_directory);

/// Returns the paths of the keys and tokens, which need not exist.
std::vector<std::string> get_secret_paths(const std::string& data_directory);

}  // namespace blockrelay
