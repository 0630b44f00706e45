#include "daemon/config.h"

#include <gtest/gtest.h>

#include "base/whole_file.h"
#include "daemon/data_directory.h"
#include "tests/support/errors.h"
#include "tests/support/temporary_directory.h"

namespace blockrelay {
namespace {

class ConfigTest : public testing::Test {
 protected:
  NodeConfig load_text(const std::string& text, const ConfigOverrides& overrides = {}) {
    replace_file(get_config_path(directory_.get_path()), text);
    return load_config(directory_.get_path(), overrides);
  }

  TemporaryDirectory directory_;
  const std::string hex_id_ = std::string(64, 'A');
};

TEST_F(ConfigTest, DefaultsKeepTheApiOnLoopback) {
  const NodeConfig config = load_text(format_default_config());
  EXPECT_EQ(config.api_listen.host, "127.0.0.1");
  EXPECT_EQ(config.max_pool_bytes, 1U << 30);
  EXPECT_TRUE(config.is_discovery_enabled);
  EXPECT_TRUE(config.peers.empty());
  EXPECT_FALSE(config.max_upload_mbps);
}

TEST_F(ConfigTest, ReadsEveryTypeDespiteByteOrderMarkAndCrlf) {
  const NodeConfig config = load_text(
      "\xef\xbb\xbfno_discovery = true\r\nmax_upload_mbps = 12.5\r\nmax_pool_bytes = 1_000\r\n"
      "producer_key = 'producer.key'\r\ncheckpoint = '7:" +
      hex_id_ + "'\r\npeer = ['" + hex_id_ + "@[::1]:9']\r\n");
  EXPECT_FALSE(config.is_discovery_enabled);
  EXPECT_EQ(config.max_upload_mbps, 12.5);
  EXPECT_EQ(config.max_pool_bytes, 1000U);
  EXPECT_EQ(config.producer_key_path, directory_.get_path() + "/producer.key");
  EXPECT_EQ(config.checkpoint.value().height, 7U);
  EXPECT_EQ(config.peers.at(0).host, "::1");
}

TEST_F(ConfigTest, FlagReplacesOnlyItsKey) {
  const NodeConfig config = load_text("chain = 'file'\npeer = ['" + hex_id_ + "@localhost:1']",
                                      {{"peer", {hex_id_ + "@localhost:2"}}});
  EXPECT_EQ(config.chain, "file");
  ASSERT_EQ(config.peers.size(), 1U);
  EXPECT_EQ(config.peers[0].port, 2);
}

TEST_F(ConfigTest, ChainNameMustNotLookLikeAnother) {
  for (const std::string name :
       {"Main net 2.0/a_b", "caf\u00e9", "\u067e\u0631\u0648\u0627\u0646\u0647",
        "\u0441\u0435\u0442\u044c-2", "\u4e3b\u7f51 v2", "\u0939\u093f\u0902"}) {
    EXPECT_EQ(load_text("", {{"chain", {name}}}).chain, name);
  }
  const std::pair<std::string, std::string> cases[] = {
      {"main\u00a0net", "character 5, U+00A0, is invisible"},
      {"\ufeffmain", "character 1, U+FEFF"},
      {"ma\u200bin", "character 3, U+200B"},
      {"main\ufe0f", "character 5, U+FE0F"},
      {"main\u3164", "character 5, U+3164"},
      {"main\u2013net", "character 5, U+2013"},
      {"main\r", "character 5, U+000D"},
      {std::string("a\0b", 3), "character 2, U+0000"},
      {"cafe\u0301", "character 4, U+0065, is not in the normal form"},
      {"\ufb01rst", "character 1, U+FB01, is not in the normal form"},
      {"m\u0430in", "character 2, U+0430, is Greek or Cyrillic"},
      {"caf\xe9", "it is not UTF-8"},
      {" main", "leading, trailing or repeated space"},
      {"main ", "leading, trailing or repeated space"},
      {"main  net", "leading, trailing or repeated space"}};
  for (const auto& test_case : cases) {
    const auto load_name = [&] { load_text("", {{"chain", {test_case.first}}}); };
    const std::string hex = to_hex(to_byte_span(test_case.first));
    EXPECT_TRUE(throws_error<InputError>(load_name, test_case.second));
    EXPECT_TRUE(throws_error<InputError>(load_name, "chain_hex=\"" + hex + "\""));
    EXPECT_EQ(load_text("chain_hex = '" + hex + "'").chain, test_case.first);
  }
}

TEST_F(ConfigTest, ErrorsNameFileLineAndKey) {
  const std::pair<std::string, std::string> cases[] = {
      {"\npeers = []", "config.toml:2: unknown key \"peers\""},
      {"[network]\nlisten = 'a:1'", "config.toml:1: unknown key \"network\""},
      {"\n\nlisten = 7340", "config.toml:3: listen must be a string"},
      {"no_discovery = 'yes'", "config.toml:1: no_discovery must be true or false"},
      {"max_pool_bytes = -1", "config.toml:1: max_pool_bytes=\"-1\""},
      {"max_upload_mbps = nan", "config.toml:1: max_upload_mbps=\"nan\""},
      {"code = 'reed-solomon'", "config.toml:1: unknown key \"code\""},
      {"chain = 'a'\nchain_hex = '61'", "chain and chain_hex are both set"},
      {"chain_hex = ''", "config.toml:1: chain_hex"},
      {"producer = [\n'" + hex_id_ + "',\n'zz']", "config.toml:3: producer"},
      {"chain = 'a'\nchain = 'b'", "config.toml:2: "}};
  for (const auto& test_case : cases) {
    EXPECT_TRUE(throws_error<InputError>([&] { load_text(test_case.first); }, test_case.second));
  }
  EXPECT_TRUE(throws_error<InputError>(
      [&] {
        load_text("", {{"max_pool_bytes", {"1GB"}}});
      },
      "--max-pool-bytes=\"1GB\""));
}

}  // namespace
}  // namespace blockrelay
