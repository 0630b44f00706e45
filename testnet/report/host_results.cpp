#include "testnet/report/host_results.h"

#include <set>

#include "testnet/report/json.h"
#include "testnet/report/statistics.h"

template <>
struct nlohmann::adl_serializer<blockrelay::Duration> {
  static void to_json(json& output, blockrelay::Duration value) { output = value.count(); }
  static void from_json(const json& input, blockrelay::Duration& value) {
    value = blockrelay::Duration(input.get<std::int64_t>());
  }
};

template <>
struct nlohmann::adl_serializer<blockrelay::TimePoint> {
  static void to_json(json& output, blockrelay::TimePoint value) {
    output = value.time_since_epoch();
  }
  static void from_json(const json& input, blockrelay::TimePoint& value) {
    value = blockrelay::TimePoint(input.get<blockrelay::Duration>());
  }
};

namespace blockrelay::testnet {

NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(BlockTrace, block_id, stage_times, fetched_transaction_count)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(NodeStatistics, simd_kernel, blocks, hop_delays,
                                   uplink_queue_time, sent_symbol_count, estimated_uplink_rate,
                                   banned_peers, counters)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(ResourceUsage, node_cpu_time, emulator_cpu_time, host_busy_time,
                                   host_total_time, emulator_lateness, socket_drop_count)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(NodeUsage, cpu_s, core_wait_s, disk_s, elapsed_s, sent_bytes,
                                   received_bytes)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(NodeActivity, received_bytes, usage)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(EventLogRecord, wipe_time, held_times, delivered_times)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(TrafficCounters, sent_packet_count, sent_bytes, delivered_bytes,
                                   uplink_drop_count, downlink_drop_count, path_loss_count,
                                   uplink_queue_time)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(Violation, promise, node, block_id, message)

namespace {

/// Calls visit(field, merge) for each field that differs between hosts. merge(field, other)
/// combines it with another host's value. A field of type std::optional is merged only if other has
/// a value.
template <typename Record>
void visit_host_fields(Record& record, std::span<const NodeIndex> nodes, const auto& visit) {
  const auto replace_value = [](auto& field, const auto& other) { field = other; };
  const auto keep_minimum = [](auto& field, const auto& other) { field = std::min(field, other); };
  const auto keep_maximum = [](auto& field, const auto& other) { field = std::max(field, other); };
  const auto add_count = [](auto& field, const auto& other) { field += other; };
  const auto append_values = [](auto& field, const auto& other) {
    field.insert(field.end(), other.begin(), other.end());
  };
  const auto add_usage = [](ResourceUsage& field, const ResourceUsage& other) {
    add_usage_difference(field, {}, other);
  };
  const auto add_traffic = [](TrafficCounters& field, const nlohmann::json& other) {
    nlohmann::json sum = field;
    for (const auto& item : other.items()) {
      sum[item.key()] = sum[item.key()].get<std::int64_t>() + item.value().get<std::int64_t>();
    }
    sum.get_to(field);
  };

  for (auto& block : record.blocks) {
    for (const NodeIndex node : nodes) {
      visit(block.missing_bytes[node], replace_value);
      visit(block.activities[node], replace_value);
    }
    visit(block.reply_time, keep_minimum);
    visit(block.is_published, keep_maximum);
    visit(block.uses_handles, keep_maximum);
    visit(block.drafted_transaction_count, add_count);
    visit(block.sent_bytes_before_publish, add_count);
    visit(block.initial_usage, add_usage);
    visit(block.final_usage, add_usage);
    visit(block.host_cpu_percent, keep_maximum);
  }
  for (const NodeIndex node : nodes) {
    visit(record.nodes[node].logs, replace_value);
    visit(record.nodes[node].last_start_time, replace_value);
    visit(record.nodes[node].statistics, replace_value);
  }
  for (std::size_t index = 0; index < record.fault_intervals.size(); ++index) {
    visit(record.fault_intervals[index].start, keep_minimum);
    visit(record.fault_intervals[index].end, keep_minimum);
    visit(record.fault_effects[index].has_running_node, keep_maximum);
    visit(record.fault_effects[index].has_faulty_action, keep_maximum);
  }
  visit(record.initial_traffic, add_traffic);
  visit(record.final_traffic, add_traffic);
  visit(record.measured_usage, add_usage);
  visit(record.host.peak_node_rss_bytes, keep_maximum);
  visit(record.host.concurrent_save_time, keep_maximum);
  visit(record.host.clock_error, keep_maximum);
  visit(record.host.host_count, add_count);
  visit(record.host.core_count, add_count);
  visit(record.violations, append_values);
  visit(record.failures, append_values);
}

template <typename Field>
concept OptionalField = requires(Field field) {
  field.has_value();
};

}  // namespace

Bytes serialize_host_record(const RunRecord& record, std::span<const NodeIndex> nodes) {
  nlohmann::json values = nlohmann::json::array();
  visit_host_fields(record, nodes, [&]<typename Field>(const Field& field, const auto&) {
    if constexpr (OptionalField<Field>) {
      values.push_back(field ? nlohmann::json(*field) : nlohmann::json());
    } else {
      values.push_back(field);
    }
  });
  return nlohmann::json::to_cbor(values);
}

void merge_host_record(ByteSpan input, std::span<const NodeIndex> nodes, RunRecord& record) {
  const nlohmann::json values = nlohmann::json::from_cbor(input.begin(), input.end());
  std::size_t index = 0;
  visit_host_fields(record, nodes, [&]<typename Field>(Field& field, const auto& merge) {
    const nlohmann::json& value = values.at(index++);
    if constexpr (OptionalField<Field>) {
      if (!value.is_null())
        merge(field ? *field : field.emplace(), value.get<typename Field::value_type>());
    } else {
      merge(field, value.get<Field>());
    }
  });
  const std::size_t block_count = record.blocks.size();
  for (const NodeIndex node : nodes) {
    check_range("log_count", record.nodes[node].logs.size(), 1, SIZE_MAX);
    for (const EventLogRecord& log : record.nodes[node].logs) {
      check_range("held_time_count", log.held_times.size(), block_count, block_count);
      check_range("delivered_time_count", log.delivered_times.size(), block_count, block_count);
    }
  }
}

std::string merge_histories(std::vector<std::string_view> histories) {
  struct Line {
    std::size_t history_index = 0;
    std::string_view text;
    std::string type;
    std::size_t fault_index = 0;
  };
  std::multimap<double, Line> first_lines;
  const auto read_line = [&](std::size_t index) {
    const std::string_view text = histories[index].substr(0, histories[index].find('\n') + 1);
    if (text.empty()) return;
    histories[index].remove_prefix(text.size());
    const auto object = nlohmann::json::parse(text);
    first_lines.emplace(
        object.at("time_ms").get<double>(),
        Line{index, text, object.at("type"), object.value("fault", std::size_t{0})});
  };
  for (std::size_t index = 0; index < histories.size(); ++index) read_line(index);

  const std::set<std::string> common_types{"run", "fault_start", "fault_end", "observation_end"};
  std::set<std::pair<std::string, std::size_t>> written_common_lines;
  std::string output;
  while (!first_lines.empty()) {
    const Line line = first_lines.extract(first_lines.begin()).mapped();
    read_line(line.history_index);
    const bool is_duplicate =
        line.type == "end" ? !first_lines.empty()
                           : common_types.contains(line.type) &&
                                 !written_common_lines.emplace(line.type, line.fault_index).second;
    if (!is_duplicate) output += line.text;
  }
  return output;
}

}  // namespace blockrelay::testnet
