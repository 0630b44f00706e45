// The files of a data directory, apart from the keys and the block store.
#pragma once

#include "runtime/key_files.h"

namespace blockrelay {

std::string get_config_path(const std::string& data_directory);
/// Returns the path of the file in which a running node reports its bound addresses.
std::string get_addresses_path(const std::string& data_directory);

/// Creates the directory, the keys, the API token and the configuration, keeping existing files.
NodeId initialize_data_directory(const std::string& data_directory);

/// Throws InputError for a missing or malformed file.
std::string load_api_token(const std::string& data_directory);

}  // namespace blockrelay
