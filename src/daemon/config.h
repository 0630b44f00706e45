// The node's settings, and the options through which a file, the environment or the command line
// sets them.
#pragma once

#include <functional>
#include <map>

#include "base/parse_number.h"
#include "daemon/log_writer.h"
#include "runtime/relay_config.h"

namespace blockrelay {

/// get_config_options() has the defaults.
struct NodeConfig : RelayConfig {
  bool is_port_mapping_enabled = false;
  HostPort api_listen;
  std::optional<std::string> api_socket_path;
  LogFormat log_format{};
};

struct ConfigOption {
  /// The TOML type. A relative kPath in a file starts at that file's directory.
  enum class Type { kString, kPath, kNumber, kBoolean, kStringList };

  /// The key in the file. The flag has hyphens instead of underscores.
  std::string key;
  Type type;
  std::string value_name;
  /// Empty if the option is unset by default.
  std::string default_value;
  std::string description;
  /// Called once for each element of a list. Throws an InputError that names field_name.
  void (*apply_value)(NodeConfig& config, std::string_view field_name, std::string_view value);

  std::string get_flag() const;
  /// Returns the name of its environment variable.
  std::string get_variable_name() const;
};

const std::vector<ConfigOption>& get_config_options();

/// The values from the command line, by key. An empty list has no effect.
using ConfigOverrides = std::map<std::string, std::vector<std::string>>;

/// Takes each option from the first of these that has it: overrides, the environment, the file and
/// its default. An empty config_path means config.toml in data_directory. Throws an InputError that
/// names the flag, the variable, or the file, line and key.
NodeConfig load_config(const std::string& data_directory, const ConfigOverrides& overrides,
                       const std::string& config_path = {});

/// Returns a file in which every option is a comment.
std::string format_default_config();

}  // namespace blockrelay
