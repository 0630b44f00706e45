// The TOML and environment forms of the options.
#include <fmt/core.h>
#include <toml++/toml.h>

#include <algorithm>
#include <boost/algorithm/string/trim.hpp>
#include <sstream>

#include "base/whole_file.h"
#include "daemon/config.h"
#include "daemon/data_directory.h"

namespace blockrelay {
namespace {

std::string format_location(const std::string& path, const toml::source_region& source) {
  return fmt::format("{}:{}", path, source.begin.line);
}

toml::table parse_config_file(const std::string& path) {
  toml::table table;
  try {
    table = toml::parse(read_text_file(path));
  } catch (const toml::parse_error& error) {
    throw InputError(
        fmt::format("{}: {}", format_location(path, error.source()), error.description()));
  }
  for (const auto& [key, value] : table) {
    if (std::ranges::count(get_config_options(), key.str(), &ConfigOption::key) == 0) {
      throw InputError(fmt::format("{}: unknown key {}; `blockrelay run --help` lists the options",
                                   format_location(path, key.source()), quote_text(key.str())));
    }
  }
  return table;
}

void apply_scalar(NodeConfig& config, const ConfigOption& option, const std::string& path,
                  const toml::node& node) {
  const std::string field_name = format_location(path, node.source()) + ": " + option.key;
  const auto require_type = [&](bool has_type, std::string_view type_name) {
    if (!has_type) {
      std::ostringstream actual_type;
      actual_type << node.type();
      throw InputError(fmt::format("{} must be {}, but has the type {}", field_name, type_name,
                                   actual_type.str()));
    }
  };
  std::string value;
  if (option.type == ConfigOption::Type::kBoolean) {
    require_type(node.is_boolean(), "true or false");
    value = fmt::format("{}", node.as_boolean()->get());
  } else if (option.type == ConfigOption::Type::kNumber) {
    require_type(node.is_number(), "a number");
    value = node.is_integer() ? fmt::format("{}", node.as_integer()->get())
                              : fmt::format("{}", node.as_floating_point()->get());
  } else {
    require_type(node.is_string(), "a string");
    value = node.as_string()->get();
  }
  if (option.type == ConfigOption::Type::kPath && !value.starts_with('/')) {
    value = get_parent_directory(path) + "/" + value;
  }
  option.apply_value(config, field_name, value);
}

/// Surrounding white space is ignored, because a file with CRLF leaves it in every variable.
void apply_variable(NodeConfig& config, const ConfigOption& option, std::string text) {
  const std::string name = option.get_variable_name();
  if (option.type == ConfigOption::Type::kStringList) {
    std::ranges::replace(text, ',', ' ');
    std::istringstream values(text);
    for (std::string value; values >> value;) option.apply_value(config, name, value);
    return;
  }
  boost::algorithm::trim(text);
  if (text.empty()) throw InputError(name + " is empty; give it a value or unset it");
  option.apply_value(config, name, text);
}

std::string format_example_value(const ConfigOption& option) {
  const std::string& value =
      option.default_value.empty() ? option.value_name : option.default_value;
  switch (option.type) {
    case ConfigOption::Type::kNumber:
    case ConfigOption::Type::kBoolean:
      return value;
    case ConfigOption::Type::kStringList:
      return fmt::format(R"(["{}"])", value);
    default:
      return fmt::format(R"("{}")", value);
  }
}

}  // namespace

NodeConfig load_config(const std::string& data_directory, const ConfigOverrides& overrides,
                       const std::string& config_path) {
  const std::string path = config_path.empty() ? get_config_path(data_directory) : config_path;
  const toml::table table =
      config_path.empty() && !has_file(path) ? toml::table{} : parse_config_file(path);
  NodeConfig config;
  config.data_directory = data_directory;
  std::size_t chain_option_count = 0;
  for (const ConfigOption& option : get_config_options()) {
    const auto flag_values = overrides.find(option.key);
    const char* variable = std::getenv(option.get_variable_name().c_str());
    const toml::node* node = table.get(option.key);
    if (flag_values != overrides.end() && !flag_values->second.empty()) {
      for (const std::string& value : flag_values->second) {
        option.apply_value(config, option.get_flag(), value);
      }
    } else if (variable != nullptr) {
      apply_variable(config, option, variable);
    } else if (node == nullptr) {
      if (!option.default_value.empty())
        option.apply_value(config, option.key, option.default_value);
      continue;
    } else if (option.type == ConfigOption::Type::kStringList && node->is_array()) {
      for (const toml::node& element : *node->as_array())
        apply_scalar(config, option, path, element);
    } else {
      apply_scalar(config, option, path, *node);
    }
    chain_option_count += option.key == "chain" || option.key == "chain_hex";
  }
  if (chain_option_count > 1) throw InputError("chain and chain_hex are both set; remove one");
  return config;
}

std::string format_default_config() {
  std::string text =
      "# Settings of `blockrelay run`. A command-line option or BLOCKRELAY_KEY overrides a key.\n"
      "# Each comment shows the default, or an upper-case placeholder if the key has none.\n";
  for (const ConfigOption& option : get_config_options()) {
    text += fmt::format("\n# {}\n# {} = {}\n", option.description, option.key,
                        format_example_value(option));
  }
  return text;
}

}  // namespace blockrelay
