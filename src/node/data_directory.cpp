#include "node/data_directory.h"

#include <fmt/core.h>

#include <algorithm>

#include "base/whole_file.h"
#include "node/config.h"

namespace blockrelay {
namespace {

constexpr const char* kNodeKeySuffix = "/node.key";
constexpr const char* kStreamKeySuffix = "/stream.key";
constexpr const char* kApiTokenSuffix = "/api.token";

std::string get_existing_path(const std::string& data_directory, const char* suffix) {
  const std::string path = data_directory + suffix;
  if (has_file(path)) return path;
  throw InputError(fmt::format("{} does not exist; create it with `blockrelay init --data-dir {}`",
                               path, data_directory));
}

std::string read_trimmed_file(const std::string& path) {
  constexpr const char* kWhitespace = " \t\r\n";
  std::string text = read_text_file(path);
  text.erase(text.find_last_not_of(kWhitespace) + 1);
  return text.erase(0, text.find_first_not_of(kWhitespace));
}

}  // namespace

std::string get_config_path(const std::string& data_directory) {
  return data_directory + "/config.toml";
}

std::string get_addresses_path(const std::string& data_directory) {
  return data_directory + "/addresses.json";
}

NodeId initialize_data_directory(const std::string& data_directory) {
  create_durable_directory(data_directory);
  const auto create_missing_file = [](const std::string& path, std::string_view contents) {
    if (!has_file(path)) create_durable_file(path, contents);
  };
  create_missing_file(data_directory + kNodeKeySuffix, format_node_key(generate_node_key()));
  create_missing_file(data_directory + kApiTokenSuffix, generate_random_hex(32));
  create_missing_file(get_config_path(data_directory), format_default_config());
  if (const std::string path = data_directory + kStreamKeySuffix; !has_file(path)) {
    create_signing_key_file(path);
  }
  return compute_node_id(*load_node_key(data_directory));
}

NodeKey load_node_key(const std::string& data_directory) {
  const std::string path = get_existing_path(data_directory, kNodeKeySuffix);
  return parse_node_key(path, read_text_file(path));
}

SigningKey load_stream_key(const std::string& data_directory) {
  return load_signing_key_file(get_existing_path(data_directory, kStreamKeySuffix));
}

std::string load_api_token(const std::string& data_directory) {
  const std::string path = get_existing_path(data_directory, kApiTokenSuffix);
  const std::string token = read_trimmed_file(path);
  const auto is_visible = [](char character) { return character > ' ' && character <= '~'; };
  if (token.empty() || !std::all_of(token.begin(), token.end(), is_visible)) {
    throw InputError(path + " must contain one word of ASCII characters");
  }
  return token;
}

PublicKey create_signing_key_file(const std::string& path) {
  create_durable_file(path, generate_random_hex(sizeof(KeySeed)) + "\n");
  return load_signing_key_file(path).get_public_key();
}

SigningKey load_signing_key_file(const std::string& path) {
  try {
    return SigningKey(parse_hex_array<sizeof(KeySeed)>(path, read_trimmed_file(path)));
  } catch (const InputError&) {
    // The original message would quote a secret.
    throw InputError(path + " is not a key file: expected 64 hexadecimal digits");
  }
}

std::string generate_random_hex(std::size_t byte_count) {
  Bytes bytes(byte_count);
  fill_random_bytes(bytes);
  return to_hex(bytes);
}

}  // namespace blockrelay
