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
      "producer_key = 'producer.key'\r\ncode = 'reed-solomon'\r\ncheckpoint = '7:" +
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

TEST_F(ConfigTest, ErrorsNameFileLineAndKey) {
  const std::pair<std::string, std::string> cases[] = {
      {"\npeers = []", "config.toml:2: unknown key \"peers\""},
      {"[network]\nlisten = 'a:1'", "config.toml:1: unknown key \"network\""},
      {"\n\nlisten = 7340", "config.toml:3: listen must be a string"},
      {"no_discovery = 'yes'", "config.toml:1: no_discovery must be true or false"},
      {"max_pool_bytes = -1", "config.toml:1: max_pool_bytes=\"-1\""},
      {"max_upload_mbps = nan", "config.toml:1: max_upload_mbps=\"nan\""},
      {"code = 'raptor'", "code=\"raptor\" is not reed-solomon"},
      {"code = 'random-linear'", "was removed in 0.4.0. Upgrade step: delete this option"},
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
