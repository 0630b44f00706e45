#include "runtime/key_files.h"

#include <fmt/core.h>

#include "base/input_error.h"
#include "base/whole_file.h"

namespace blockrelay {

namespace {

void check_node_key_not_lost(const std::string& data_directory) {
  // These are created only after node.key is durable. An operator may supply one secret beforehand.
  const bool had_node_key =
      (has_file(data_directory + kStreamKeySuffix) && has_file(data_directory + kApiTokenSuffix)) ||
      has_file(data_directory + "/index.sqlite");
  if (!had_node_key || has_file(data_directory + kNodeKeySuffix)) return;
  throw InputError(fmt::format(
      "{0}{1} is missing from an initialized data directory; restore it, or give the node a new ID "
      "with `blockrelay init --new-node-key --data-dir {0}`",
      data_directory, kNodeKeySuffix));
}

}  // namespace

std::string get_existing_path(const std::string& data_directory, const char* suffix) {
  const std::string path = data_directory + suffix;
  if (has_file(path)) return path;
  check_node_key_not_lost(data_directory);  // init would refuse.
  throw InputError(fmt::format("{} does not exist; create it with `blockrelay init --data-dir {}`",
                               path, data_directory));
}

std::string read_trimmed_file(const std::string& path) {
  constexpr const char* kWhitespace = " \t\r\n";
  std::string text = read_text_file(path);
  text.erase(text.find_last_not_of(kWhitespace) + 1);
  return text.erase(0, text.find_first_not_of(kWhitespace));
}

NodeId create_node_keys(const std::string& data_directory, LostKeyPolicy policy) {
  create_durable_directory(data_directory);
  if (policy == LostKeyPolicy::kRefuse) check_node_key_not_lost(data_directory);
  if (const std::string path = data_directory + kNodeKeySuffix; !has_file(path)) {
    create_durable_file(path, format_node_key(generate_node_key()));
  }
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
