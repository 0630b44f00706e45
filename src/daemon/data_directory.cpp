#include "daemon/data_directory.h"

#include <fmt/core.h>

#include <algorithm>

#include "base/whole_file.h"
#include "daemon/config.h"

namespace blockrelay {
namespace {

constexpr const char* kReadOnlyTokenSuffix = "/api-read.token";
/// 64 bits in hexadecimal.
constexpr std::size_t kMinTokenLength = 16;

}  // namespace

std::string get_config_path(const std::string& data_directory) {
  return data_directory + "/config.toml";
}

std::string get_addresses_path(const std::string& data_directory) {
  return data_directory + "/addresses.json";
}

NodeId initialize_data_directory(const std::string& data_directory, LostKeyPolicy policy) {
  const NodeId node_id = create_node_keys(data_directory, policy);
  const auto create_missing_file = [](const std::string& path, std::string_view contents) {
    if (!has_file(path)) create_durable_file(path, contents);
  };
  create_missing_file(data_directory + kApiTokenSuffix, generate_random_hex(32));
  create_missing_file(data_directory + kReadOnlyTokenSuffix, generate_random_hex(32));
  create_missing_file(get_config_path(data_directory), format_default_config());
  return node_id;
}

std::string load_token_file(const std::string& path) {
  const std::string token = read_trimmed_file(path);
  const auto is_visible = [](char character) { return character > ' ' && character <= '~'; };
  if (token.size() < kMinTokenLength || !std::all_of(token.begin(), token.end(), is_visible)) {
    throw InputError(
        fmt::format("{} must contain one word of ASCII characters, at least {} long; `blockrelay "
                    "init` creates a missing token",
                    path, kMinTokenLength));
  }
  return token;
}

std::string load_api_token(const std::string& data_directory) {
  return load_token_file(get_existing_path(data_directory, kApiTokenSuffix));
}

std::optional<std::string> load_read_only_api_token(const std::string& data_directory) {
  const std::string path = data_directory + kReadOnlyTokenSuffix;
  if (!has_file(path)) return std::nullopt;
  return load_token_file(path);
}

std::vector<std::string> get_secret_paths(const std::string& data_directory) {
  return {data_directory + kNodeKeySuffix, data_directory + kStreamKeySuffix,
          data_directory + kApiTokenSuffix, data_directory + kReadOnlyTokenSuffix};
}

}  // namespace blockrelay
