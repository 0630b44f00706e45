// The table of options, and the parsers of their values.
#include <fmt/core.h>

#include <algorithm>
#include <boost/algorithm/string/case_conv.hpp>

#include "daemon/chain_name.h"
#include "daemon/config.h"
#include "engine/engine.h"

namespace blockrelay {
namespace {

/// names is in the order of the enumerators.
template <typename Enumeration>
Enumeration parse_choice(std::string_view field_name, std::string_view text,
                         std::initializer_list<std::string_view> names) {
  const auto* match = std::find(names.begin(), names.end(), text);
  if (match != names.end()) return static_cast<Enumeration>(match - names.begin());
  std::string expectation = "one of:";
  for (const std::string_view name : names) expectation += fmt::format(" {}", name);
  throw_value_error(field_name, text, expectation);
}

BlockReference parse_checkpoint(std::string_view field_name, std::string_view text) {
  const std::size_t separator = text.find(':');
  if (separator == std::string_view::npos) throw_value_error(field_name, text, "HEIGHT:ID");
  const std::string height_name = fmt::format("{} height", field_name);
  const std::uint64_t height = parse_unsigned(height_name, text.substr(0, separator));
  return {check_range(height_name, height, 0, INT64_MAX),
          parse_hex_array<32>(fmt::format("{} ID", field_name), text.substr(separator + 1))};
}

double parse_rate(std::string_view field_name, std::string_view text) {
  constexpr std::string_view kExpectation = "a number from 0.1 to 1000000";
  const auto mbps = parse_number<double>(field_name, text, kExpectation);
  if (!(mbps >= 0.1 && mbps <= 1e6)) throw_value_error(field_name, text, kExpectation);
  return mbps;
}

HostPort parse_advertised_address(std::string_view field_name, std::string_view text) {
  HostPort address = parse_host_port(field_name, text);
  const std::optional<IpAddress> ip_address = parse_ip_address(address.host);
  if (!ip_address || get_address_scope(*ip_address) == AddressScope::kReserved ||
      address.port == 0) {
    throw_value_error(field_name, text, "a unicast IP address with a port from 1 to 65535");
  }
  return address;
}

bool parse_boolean(std::string_view field_name, std::string_view text) {
  const std::string word = boost::algorithm::to_lower_copy(std::string(text));
  return word == "1" || (word != "0" && parse_choice<bool>(field_name, word, {"false", "true"}));
}

using OptionType = ConfigOption::Type;

const std::vector<ConfigOption> kConfigOptions{
    {"listen", OptionType::kString, "HOST:PORT", "0.0.0.0:7340",
     "UDP and TCP address for peers. [::]:PORT serves both IPv6 and IPv4.",
     [](auto& config, auto name, auto value) { config.listen = parse_host_port(name, value); }},
    {"api_listen", OptionType::kString, "HOST:PORT", "127.0.0.1:7341",
     "TCP address of the HTTP API, which is not encrypted.",
     [](auto& config, auto name, auto value) { config.api_listen = parse_host_port(name, value); }},
    {"api_socket", OptionType::kPath, "FILE", "", "Unix socket on which the API is also served.",
     [](auto& config, auto, auto value) { config.api_socket_path = value; }},
    {"chain", OptionType::kString, "NAME", "blockrelay",
     "Name of the chain. Nodes of different chains do not connect.",
     [](auto& config, auto name, auto value) {
       check_chain_name(name, value);
       config.chain = value;
     }},
    {"chain_hex", OptionType::kString, "HEX", "",
     "Bytes of the name, instead of chain, if that refuses it for an invisible or ambiguous "
     "character.",
     [](auto& config, auto name, auto value) {
       if (value.empty()) throw_value_error(name, value, "the bytes of a name");
       const Bytes bytes = parse_hex(name, value);
       config.chain.assign(bytes.begin(), bytes.end());
     }},
    {"peer", OptionType::kStringList, "NODE_ID@HOST:PORT", "", "Peers that are redialled for ever.",
     [](auto& config, auto name, auto value) {
       config.peers.push_back(parse_peer_address(name, value));
     }},
    {"seed", OptionType::kStringList, "HOST:PORT", "",
     "Nodes that are asked for addresses. A DNS name may list several. NODE_ID@ before the host "
     "admits only that node.",
     [](auto& config, auto name, auto value) {
       config.seeds.push_back(parse_seed_address(name, value));
     }},
    {"no_discovery", OptionType::kBoolean, "", "false",
     "Dial only the given peers. Inbound peers are still accepted.",
     [](auto& config, auto name, auto value) {
       config.is_discovery_enabled = !parse_boolean(name, value);
     }},
    {"private", OptionType::kBoolean, "", "false",
     "Like no_discovery, and also refuse every peer that is not configured.",
     [](auto& config, auto name, auto value) { config.is_private = parse_boolean(name, value); }},
    {"advertised_address", OptionType::kString, "IP:PORT", "",
     "Address that peers pass on for this node, instead of the one that they observe.",
     [](auto& config, auto name, auto value) {
       config.advertised_address = parse_advertised_address(name, value);
     }},
    {"port_mapping", OptionType::kBoolean, "", "false",
     "Ask the default gateway, with PCP, to forward the port of listen.",
     [](auto& config, auto name, auto value) {
       config.is_port_mapping_enabled = parse_boolean(name, value);
     }},
    {"max_inbound_peer_count", OptionType::kNumber, "COUNT", "",
     fmt::format("Limit of inbound peers that are not configured, from 0 to {}.",
                 kMaxInboundPeerLimit),
     [](auto& config, auto name, auto value) {
       config.max_inbound_peer_count =
           check_range(name, parse_unsigned(name, value), 0, kMaxInboundPeerLimit);
     }},
    {"producer", OptionType::kStringList, "PUBLIC_KEY", "",
     "Keys that may sign blocks at any height, until the ledger sets the producers.",
     [](auto& config, auto name, auto value) {
       config.producers.push_back(parse_hex_array<32>(name, value));
     }},
    {"producer_key", OptionType::kPath, "FILE", "",
     "Key from `blockrelay keygen` with which this node signs the blocks that it publishes.",
     [](auto& config, auto, auto value) { config.producer_key_path = value; }},
    {"checkpoint", OptionType::kString, "HEIGHT:ID", "",
     "Block that counts as delivered. Nothing at or below its height is fetched.",
     [](auto& config, auto name, auto value) {
       config.checkpoint = parse_checkpoint(name, value);
     }},
    {"retain_height_count", OptionType::kNumber, "COUNT", "",
     "Prune the blocks that are more than this many heights below the ledger's finalized block.",
     [](auto& config, auto name, auto value) {
       config.retain_height_count = parse_unsigned(name, value);
     }},
    {"max_producer_bytes_per_s", OptionType::kNumber, "BYTES",
     std::to_string(GrowthLimit().bytes_per_s),
     "Rate at which each producer's blocks may fill the disk after a burst. Further blocks are "
     "delayed.",
     [](auto& config, auto name, auto value) {
       config.growth_limit.bytes_per_s =
           check_range(name, parse_unsigned(name, value), 1, 1ULL << 60);
     }},
    {"max_producer_burst_bytes", OptionType::kNumber, "BYTES", "",
     "Size of that burst, which in any case ends at nine tenths of the free space.",
     [](auto& config, auto name, auto value) {
       config.growth_limit.burst_bytes = parse_unsigned(name, value);
     }},
    {"max_pool_bytes", OptionType::kNumber, "BYTES", "1073741824",
     "Size limit of the transaction pool. The oldest transactions are evicted first.",
     [](auto& config, auto name, auto value) {
       config.max_pool_bytes = parse_unsigned(name, value);
     }},
    {"pool_log", OptionType::kString, "MODE", "auto",
     "Log the pool to disk, so that a save writes little: on, off, or auto for a slow disk only.",
     [](auto& config, auto name, auto value) {
       config.pool_log_mode = parse_choice<PoolLogMode>(name, value, {"auto", "on", "off"});
     }},
    {"max_draft_bytes", OptionType::kNumber, "BYTES",
     std::to_string(EngineConfig().max_draft_bytes),
     "Memory for the drafts of all producers, of which each may use half. 0 disables drafts.",
     [](auto& config, auto name, auto value) {
       config.max_draft_bytes = parse_unsigned(name, value);
     }},
    {"sorted_manifests", OptionType::kBoolean, "", "false",
     "Send fewer bytes for blocks that are sorted by transaction ID. Slows nodes of version 0.5.0.",
     [](auto& config, auto name, auto value) {
       config.uses_sorted_manifests = parse_boolean(name, value);
     }},
    {"max_upload_mbps", OptionType::kNumber, "RATE", "",
     "Limit of the upload rate in Mbit/s. The node measures its uplink in any case.",
     [](auto& config, auto name, auto value) { config.max_upload_mbps = parse_rate(name, value); }},
    {"log_level", OptionType::kString, "LEVEL", "info",
     "Lowest level that is logged: debug, info, warning or error.",
     [](auto& config, auto name, auto value) {
       config.log_level =
           parse_choice<LogSeverity>(name, value, {"debug", "info", "warning", "error"});
     }},
    {"log_format", OptionType::kString, "FORMAT", "text", "Format of the log: text or json.",
     [](auto& config, auto name, auto value) {
       config.log_format = parse_choice<LogFormat>(name, value, {"text", "json"});
     }},
};

}  // namespace

std::string ConfigOption::get_flag() const {
  std::string flag = "--" + key;
  std::replace(flag.begin(), flag.end(), '_', '-');
  return flag;
}

std::string ConfigOption::get_variable_name() const {
  return "BLOCKRELAY_" + boost::algorithm::to_upper_copy(key);
}

const std::vector<ConfigOption>& get_config_options() { return kConfigOptions; }

}  // namespace blockrelay
