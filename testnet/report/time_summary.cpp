#include "testnet/report/time_summary.h"

#include <fmt/format.h>

#include "testnet/report/statistics.h"

namespace blockrelay::testnet {
namespace {

/// Returns "name value, ..." for the fields of object that have a value.
std::string format_fields(const Json& object, const auto& format_value) {
  std::vector<std::string> fields;
  for (const auto& item : object.items()) {
    const double value = item.value();
    if (item.key() == "node_count" || std::isnan(value)) continue;
    fields.push_back(item.key() + ' ' + format_value(value));
  }
  return fields.empty() ? "n/a" : fmt::format("{}", fmt::join(fields, ", "));
}

std::string format_shares(const Json& object) {
  return format_fields(object, [](double share) { return fmt::format("{:.2f}", share); });
}

std::string format_counts(const Json& object) {
  return format_fields(object, [](double count) { return fmt::format("{}", count); });
}

std::string format_phases(const Json& phases) {
  constexpr std::string_view kPhaseFormat = "  {:<12} {:>9} {:>9} {:>9} {:>9}\n";
  std::string text = fmt::format(kPhaseFormat, "phase", "first", "half", "90%", "all");
  for (const Json& phase : phases) {
    const auto format_cell = [&](const char* key) { return format_milliseconds(phase.at(key)); };
    text += fmt::format(kPhaseFormat, phase.at("name").get<std::string>(), format_cell("first_ms"),
                        format_cell("p50_ms"), format_cell("p90_ms"), format_cell("p100_ms"));
  }
  return text;
}

}  // namespace

std::string format_time_table(const Json& blocks) {
  std::multimap<double, const Json*> blocks_by_t95;
  for (const Json& block : blocks) {
    if (block.at("published") && block.at("eligible_count") > 0)
      blocks_by_t95.emplace(block.at("t95_ms"), &block);
  }
  if (blocks_by_t95.empty()) return "";
  const Json& block = *std::next(blocks_by_t95.begin(), std::ssize(blocks_by_t95) / 2)->second;
  const Json& usage = block.at("usage");
  const Json& last_nodes = block.at("last_nodes");
  const Json& full_downlinks = block.at("full_downlinks");
  std::string text = fmt::format("\nWhere the time goes in block {}.{}, which has the median t95\n",
                                 block.at("index").dump(), block.at("competitor_index").dump()) +
                     format_phases(block.at("phases"));
  const auto add_line = [&](std::string_view label, const std::string& value) {
    text += fmt::format("  {:<12} {}\n", label, value);
  };
  add_line("Receivers", format_shares(usage.at("receivers")) + " (s per s, until 90%)");
  add_line("Producer", format_shares(usage.at("producer")));
  add_line("Waiting for", format_shares(usage.at("waiting_for")));
  add_line("Last tenth", format_counts(last_nodes.at("causes")) + "; in " +
                             format_counts(last_nodes.at("phases")));
  add_line("t95 by class", format_fields(block.at("t95_ms_by_class"), format_milliseconds));
  if (full_downlinks.at("node_count") > 0) {
    add_line("Downlinks",
             fmt::format("{} full, with {:.2f} times the needed bytes until enough symbols",
                         full_downlinks.at("node_count").dump(),
                         full_downlinks.at("median_received_bytes_ratio").get<double>()));
  }
  return text + '\n';
}

}  // namespace blockrelay::testnet
