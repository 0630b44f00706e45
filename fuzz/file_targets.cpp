// The files that an operator writes. No target resolves or dials an address that it parses.
#include <algorithm>
#include <cmath>
#include <fstream>

#include "daemon/config.h"
#include "daemon/data_directory.h"
#include "fuzz/fuzz_target.h"
#include "fuzz/seeds.h"
#include "testnet/scenario/input_file.h"
#include "tests/support/temporary_directory.h"

namespace blockrelay {
namespace {

/// A list of 20 transactions.
constexpr std::string_view kXzSeedHex =
    "fd377a585a000004e6d6b446020021010c0000008f98419ce00063000a5d0000803c8888598b120000000000"
    "8d7ccda114df565f000126644e9387a91fb6f37d010000000004595a";
const std::string kByteOrderMark = "\xef\xbb\xbf";

const std::string& get_input_directory() {
  static const TemporaryDirectory directory;
  return directory.get_path();
}

/// Returns the file's path.
std::string write_input_file(const std::string& file_name, ByteSpan input) {
  const std::string path = get_input_directory() + "/" + file_name;
  std::remove(path.c_str());  // ext4 flushes a file that is truncated and written again.
  std::ofstream(path, std::ios::binary) << to_text(input);
  return path;
}

void check_config_input(ByteSpan input) {
  const NodeConfig config =
      load_config(get_input_directory(), {}, write_input_file("config.toml", input));
  const double upload_mbps = config.max_upload_mbps.value_or(1);
  check_property(upload_mbps > 0 && std::isfinite(upload_mbps), "max_upload_mbps is a valid rate");
}

std::vector<Bytes> make_config_seeds() {
  return make_text_seeds(
      {"listen = '127.0.0.1:0'\napi_listen = '[::1]:0'\nchain = 'test'\n"
       "max_upload_mbps = 2.5\nno_discovery = true\nlog_level = 'info'\n",
       "peer = ['" + kSeedHex + "@127.0.0.1:1']\nproducer = ['" + kSeedHex +
           "']\ncheckpoint = '7:" + kSeedHex + "'\n"});
}

void check_signing_key_input(ByteSpan input) {
  const std::string path = write_input_file("producer.key", input);
  PublicKey public_key;
  try {
    public_key = load_signing_key_file(path).get_public_key();
  } catch (const InputError& error) {
    static const std::string first_message = error.what();
    check_property(error.what() == first_message, "the error does not depend on the secret");
    throw;
  }
  std::string digits(to_text(input));
  std::erase_if(digits, [](unsigned char character) { return !std::isxdigit(character); });
  check_property(
      digits.size() == 2 * sizeof(KeySeed) &&
          SigningKey(parse_hex_array<sizeof(KeySeed)>("digits", digits)).get_public_key() ==
              public_key,
      "the key's seed consists of all hexadecimal digits of the file");
}

std::vector<Bytes> make_secret_seeds() {
  return make_text_seeds({kSeedHex, kByteOrderMark + " " + kSeedHex + "\r\n"});
}

Bytes reserialize_api_token(ByteSpan input) {
  write_input_file("api.token", input);
  const std::string token = load_api_token(get_input_directory());
  check_property(!token.empty() && token.find_first_of(" \t\r\n") == token.npos,
                 "the token is one word of an HTTP header");
  return copy_bytes(to_byte_span(token));
}

Bytes reserialize_node_key(ByteSpan input) {
  return copy_bytes(to_byte_span(format_node_key(parse_node_key("node.key", to_text(input)))));
}

std::vector<Bytes> make_node_key_seeds() {
  return make_text_seeds({format_node_key(generate_node_key())});
}

void check_transactions_file_input(ByteSpan input) {
  constexpr std::size_t kMaxFileBytes = 150;
  const Bytes contents = testnet::read_input_file(write_input_file("list", input), kMaxFileBytes);
  check_property(contents.size() <= kMaxFileBytes, "the contents do not exceed max_bytes");
  if (to_hex(input).starts_with(kXzSeedHex.substr(0, 2))) return;
  check_equal_bytes(contents, input, "an uncompressed file is returned unchanged");
}

std::vector<Bytes> make_transactions_file_seeds() {
  return {parse_hex("xz", kXzSeedHex), {1, 0, 0, 0, 'a'}};
}

}  // namespace

std::vector<FuzzTarget> get_file_targets() {
  return {{"config", check_config_input, make_config_seeds},
          {"signing_key", check_signing_key_input, make_secret_seeds},
          {"api_token", check_round_trip<reserialize_api_token>, make_secret_seeds},
          {"node_key", check_round_trip<reserialize_node_key>, make_node_key_seeds,
           /*test_input_count=*/100},
          {"transactions_file", check_transactions_file_input, make_transactions_file_seeds,
           /*test_input_count=*/100}};
}

}  // namespace blockrelay
